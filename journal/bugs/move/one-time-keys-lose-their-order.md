# Moved one-time keys were not given out oldest first

Found by the model-run test of rehearsals and federated moves.

## How it showed

Three keys were uploaded in turn, under names that do not sort by age. They were claimed in the order of their names.

## Cause

All of a device's keys came in one commit, and those of one commit go by name.

## Fix

They are sent by age, and a new commit begins wherever a name is out of order.

## Test

`moved_one_time_keys_lose_their_order.py`, under `tests/known_issues`.
