# A restore to a nearer point threw members out

Found by the model-run test of the operator's tools.

## How it showed

An operator restored a point that was too early, and then a nearer one. Everybody left each room that they had first joined between the two
points, by real leave events, and nobody could get back into a private one.

## Cause

The first restore tells clients to drop what only the lost time had. For that it deletes each lost member key, which gives the user a standing in the
room with no membership. The second restore compared standings: joined at its point and not joined in the latest history meant a departure.

That comparison was wrong without the made-up standing too. Someone who had lost a room in the first restore, and was then invited again or knocked,
was also made to leave by the second.

## Fix

A leave is repeated only if the later history has a change, made after the two parted, that put the user out: a leave, a kick, a ban, or a merge that took
their place. Going from no membership to none is no such change, and nor is an unban. The rule reads the rows that 0.6.0 wrote as they are.

The leaves that 0.6.0 has already sent are real events, which no later restore can tell from a user's own. `restore --exactly` of the nearer point undoes
them in rooms that no other server shares.

## Cost

None.

## Test

The random test of restores, `crates/store/bridges/tests/restores`, now has memberships. It demands both that a real departure is repeated and that nobody
else's membership changes. `nearer_restore_throws_members_out.py` plays the case on a real node.
