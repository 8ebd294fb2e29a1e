# A rejoin threw other members out, on every server

Found by the model-run test among real peers.

## How it showed

Bob visited a room during a split, saw a moderator set the topic, and left. The merge dropped the topic. Dan and Eve joined, the room
was closed, and Bob was invited back. His first message, or our empty event, took Dan and Eve out of the room everywhere. In another
form a ban came back that the merge had undone.

A join also got 200 and left its user outside at once, if our old tips held a closing that the other servers had soft-failed.

## Cause

A rejoin kept our old tips if its state lacked anything that we knew. They were its ancestors, and we resolved against them and
cited them. Nothing checked that a join still stood once it was committed.

## Fix

[Tips from before a rejoin](../../tips-from-before-a-rejoin.md) are never cited or resolved. A join that current state does not have
gets 403, and is taken back. A migration mends the rooms that still have such a tip. The runbook says what to do for a room that was
damaged on every server.

The cost: a rejoin whose state lacks a known value makes up to 128 small resolutions. A side of a split that only we hold from
before a rejoin is no longer merged by our events.

## Test

`crates/store/rooms/tests/rooms/rejoins.rs`, and `a_room_that_was_resolved_against_a_former_tip_gets_its_members_back` in
`crates/store/graph/src/rejoin/tests.rs`. `tests/known_issues/upgraded/rejoined_room_gets_its_members_back.py` mends a room of 0.6.0's.
