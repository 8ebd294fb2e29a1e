# A leader and its followers gave different bodies for one commit

Found by `a_late_key_leaves_the_verdicts_states_and_readers_of_plain_delivery`, which failed in two runs of four. Release 0.4.0 does not have it.

## How it showed

A lone message's commit carries its sender's member event. One copy of it named the event that it replaced, and the other did not.

## Cause

A member event that was only state now learns what it replaced when it is listed. The leader's memory of recent speakers kept the earlier copy.

## Fix

That memory is cleared when a member event that is already stored gets listed.

## Test

The same test, which compares both bodies of every commit.
