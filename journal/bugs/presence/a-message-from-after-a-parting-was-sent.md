# A status message from after a parting was sent

Found by the model-run test of reading.

## How it showed

A sync that waited for a slow store brought a message that was written after its user had been kicked. Likewise another server got a message that was written after its user had left their only shared room.

## Cause

Both read the memberships, then waited, and then took the newest status.

## Fix

A status must be known before the memberships that let it out are read.

- An attempt notes the table's stamp before it picks its position, and tells of nothing later. The rest is due at once in the next answer. That alone would take all messages from a first sync on a cold node,
  which reads them as it goes. So the bound moves up to the present if each room with later news has kept its members.
- A node passes a fence between reading a message and showing it, since the store may be ahead of the node.
- A review reads the message before the rooms, and announces nothing if the state changed while it read.

A state that comes from another node is not ordered with the log. It can still be ahead of a kick for as long as this node lags behind the log.

## Cost

One shared fence for each read that finds a message. A slow attempt with news of presence looks at each of its user's rooms once more.

## Test

`fixed/presence/status_written_after_a_parting_is_sent.py`, also with `--server`. `a_slow_answer_brings_a_later_message_only_from_a_room_that_has_kept_its_members` and
`a_state_is_not_announced_to_the_rooms_that_were_read_before_it_was_set` in `crates/sync/presence/src/tests/mod.rs`.
