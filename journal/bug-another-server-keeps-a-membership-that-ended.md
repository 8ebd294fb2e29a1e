# Another server kept a join that failed here, or an invite that was declined here

Found by the model-run test of recorded requests.

## How it showed

A user declined an invite while its server failed one request. She stayed invited there, and was invited again here when a
neighbour joined. Likewise a join or knock that the host had taken, but that failed or was overtaken here, stayed in the
room.

## Cause

A handshake has two ends, and nothing was stored to bring them together if only one happened.

## Fix

Before another server is given a join or a knock, and when none takes a leave, an errand is stored. Once no handshake is
under way, it sends that server a leave if the user has no membership here, or has left. It looks again just before sending,
so it does not undo the user's next join.

Two cases are left. An invite of a remote user that is overtaken after their server has signed it stays on that server, since
the room has no event to withdraw. A failed join by a user who is still invited is left for their next answer to settle,
since a leave would cost them the invite.

## Test

`an_invite_that_was_declined_while_its_server_was_down_ends_there_too` and
`a_join_is_put_off_while_it_would_lose_the_rooms_encryption` in `crates/halyard/tests/errands.rs`.
