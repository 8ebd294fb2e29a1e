# The host of a rejoin lifted a ban through a puppet

Found by the model-run test of the fixes to forks. No release had it.

## How it showed

We saw Bob, a moderator, banned. His server hosted our rejoin, on a branch without the ban where he had promoted Sam, and Sam had
set the power levels again. We upheld the ban but took Sam's levels, so Sam could lift it. A demoted Bob needed no puppet.

## Cause

A change was judged by the upheld values and its own auth events, and only joins and invites among those were judged in turn. Any
power levels that were new to us counted as later than ours, so a demotion was not upheld at all.

## Fix

The whole auth chain since our absence is judged, oldest first, and current state stands in for each forbidden event. Forbidding all
that cites one would have shut out everyone who joins under an honest successor. The walk has no limit that a long chain could
outlast. Power levels are later only if their auth chain has ours.

The cost: while a value is upheld, each change of state checks the auth chain of what is new or left out.

## Test

`power_that_comes_from_a_forbidden_change_counts_for_nothing` in `crates/store/rooms/tests/rooms/rejoins.rs`.
