# An ignored user's invites filled a sliding list, and hid every room

Found by the model-run test of clients.

## How it showed
An ignored user invited someone to 20 rooms. A list of 20 then had a count of 23 and no entries, and messages did not arrive.

## Cause
Lists were drawn from memberships alone. Who had sent an invite was read only later, for the entry.

## Fix
A user's load names the sender of each open invite, and the worker notes later ones. `Viewer::heeded` then says, with no read, where a
room goes. Lists, their order and both syncs' sections use it. A load costs one more point read for each open invite.

## Test
`they_take_no_place_in_a_list` in `crates/sync/worker/tests/sync/ignored.rs`. The property test in `sliding_exact.rs` draws invites and ignores.

## An entry that the judge did not expect

A user ignores an invite, then takes its sender off the list and joins. The room comes once, as having fallen out of a list of invites that never had it.
The property test objected to that. But earlier ignore lists are not kept, so the server has the same facts as when the list named someone else, and the client holds the invite.
To stay silent would leave that client with a stale invite. So the judge now draws the earlier list by today's ignore list, and demands the entry. It used to demand
none after any write of that list. `an_invite_that_is_accepted_after_a_write_of_the_ignore_list_comes_once_more` plays both stories.
