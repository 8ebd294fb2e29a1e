# Outside a room, a user kept an invite or a knock that the room did not have, or lost one that it had

Found by `interop/run honest`, and by the model-run test of recorded requests.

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

Only a server that has had the invite or the knock can end it: Synapse answers from its old state once it has left the room. No other invite is
shown while a decline is still owed. The model-run test of this fix found both.

The answer may be behind, so an end on its word can be undone. What the user declined, or a kick ended, is never brought back.

The first question comes after 10 s, since an inviter stores the invite only once it has our answer. Each next waits half as long as all
before, which makes about 27 requests in seven days. A removal that we cannot take starts them afresh. Invites that an earlier release
stored are not asked about until such a removal comes.

## What is left

A change that no event tells of shows late: by up to half the age of the invite, and not at all after seven days.

An invite stays if a ban crosses it and the inviter's server leaves. The ban does not cite the invite, so no server in the room is known to have had it, and
their refusals do not count. Counting every refusal was the first form of this fix, and let a Synapse that had left end invites that stood. Counting that of
the ban's sender has not been built: a late ban from a Synapse that has since left would do the same. The model-run test of federation found it, and
`known_issues/federation/crossed_invite_outlives_ban.py` shows it.

## Test

`crates/halyard/tests/federation/pending.rs`.
