# `accounts list` repeated accounts during a split

Found by the independent test of the operator's tools.

## How it showed

A partition was split while the list's reader paused. 4,000 accounts came in 5,523 lines. 0.4.0 left some out instead.

## Cause

The walk reads a new child from its start, though its parent had given some of those accounts.

## Fix

The walk passes over the names that it has given. Cost: the command holds all names in memory.

## Test

`fixed/moderation/accounts_list_repeats_in_a_split.py`, seen to fail without the fix.
