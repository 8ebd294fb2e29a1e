# Overdue delayed events were shuffled

Found by the model-run test of connectors.

## How it showed

Five topics fell due while the server was down. Afterwards rooms ended with an earlier one than the fifth.

## Cause

Each event had a timer of its own, and a claim looked at no other.

## Fix

An event is claimed only once those of its user and room that fell due before it are final. The end of one announces the next. So one user's
events for one room go one at a time, at three commits each.

## Test

`overdue_delayed_events_are_shuffled.py`, and `an_event_waits_only_for_those_of_its_room_that_fell_due_before` in
`crates/store/accounts/tests/accounts/delayed.rs`.
