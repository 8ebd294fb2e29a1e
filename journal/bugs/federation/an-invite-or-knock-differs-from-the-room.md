# Outside a room, a user kept an invite or a knock that the room did not have, or lost one that it had

Found by `tests/run interop honest`, and by the model-run test of recorded requests.

## How it showed

| What happened | The user's sync |
|---|---|
| A merge deleted their knock, or a ban crossed an invite by other software | Kept it |
| The inviter's server left, and a third server banned them | Kept the invite |
| They knocked twice at once, or an invite came late, and a kick cited the other one | Kept it |
| A second invite failed after we had signed it, and was withdrawn | Lost the first invite, or their knock |
| A knock and an invite crossed | Had the one that lost the merge |

## Cause

A server outside a room is sent only removals, and can take only one that cites what it shows. A merge needs no event at all. Each
earlier fix had the inviter's server send one more kind of notice, which other software does not send, nor a server that has left.

## Fix

The user's own server asks. `make_leave` is refused if the user has nothing to leave, and otherwise its template cites their membership.
Every server answers it, and it changes nothing. An errand asks the inviter's server or the knock's host, and the next server that we
know only if that one has left. The user is then shown a leave, or the cited invite or knock if we hold it.

Synapse answers from its old state once it has left the room, so at first only a server that had had the invite or the knock could end it. An invite then stayed
if a ban crossed it and the inviter's server left. The model-run test of federation found that, and `tests/run interop honest` a failed invite that stayed in the same way.
Any other server that we know of now counts too, if it answers `make_join` as one that is in the room, which such a Synapse does not. Its template
counts only on the same condition, since `tests/run interop honest` found one that upheld an invite which the room had lost.

A room's ACL gives the same 403 as the auth rules, and so ended an invite that stood. A refusal now counts only if a `make_join` in a wrong room version does not get one too.
No other invite is shown while a decline is still owed.

The answer may be behind, so an end on its word can be undone. What the user declined, or a kick ended, is never brought back.

The first question comes after 10 s, since an inviter stores the invite only once it has our answer. Each next waits half as long as all
before, and a day at most. They go on for as long as the invite or the knock is shown. A removal that we cannot take starts them afresh. Invites that an earlier release
stored are not asked about until such a removal comes.

## What is left

A change that no event tells of shows late: by up to half the age of the invite, or a day. Nothing tells us when to ask, so any number of questions leaves
some delay. `the_end_of_an_invite_shows_ten_minutes_late_and_after_a_week_a_day` asserts it.

## Test

`crates/halyard/tests/federation/pending.rs`, and `an_invite_is_still_asked_about_after_a_week` in `following.rs` beside it.
