# Other servers hold back the events of a node whose clock is over seven days ahead

Found by the model-run test of federation.

## How it showed

With its clock nine days ahead, a server's message got 200 from another and was not shown there.

## Cause

A key must be valid at an event's timestamp, and the spec has the receiver trust a key for seven days ahead at most.

## Fix

Every 30 s a node that signs asks two others for the time, and all if one differs by over an hour. If most of the cluster's nodes agree against it, it logs a warning and dates its events by their time.
Refusing to sign was the other choice, and would have stopped its partitions. That holds from `finalize` on, and not for a room's first event or an invite's withdrawal.
The cost: where most clocks are wrong alike, a right one follows them.

## What is left, without such a majority

That limit is a MUST of the server-server API, so a receiver that took the event would part from those that keep to it. The sender
cannot know that its own clock is the wrong one, and an event cannot be dated again once it has an id. A Halyard that receives such
an event stores it, and shows it once its timestamp is within seven days.

## Test

`tests/known_issues/federation/clock_far_ahead_holds_events.py` shows what is left, and `tests/known_issues/fixed/federation/one_wrong_clock_holds_events.py` the fix.
