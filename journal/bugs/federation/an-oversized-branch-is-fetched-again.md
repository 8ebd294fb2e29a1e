# A branch that did not fit the disk was downloaded again and again

Found by the model-run test of [the quotas for what is fetched](../accounts/two-ways-round-the-quota.md), whose regression it was.

## How it showed

A server sent an event whose missing ancestors took over a quarter of the free space. Each of its retries downloaded them anew, and for two minutes none of its other rooms got through.

## Cause

A branch's size is known only once it has been fetched, and the refusal forgot it. It also counted as a passing failure, which gets 503.

## Fix

The worker remembers the size and the newest events of such a branch. A walk that meets one of them goes on only if that size would now fit. The events that were sent go to the inbox at once.

Each worker still downloads it once an hour, and after a restart. That room lacks the branch, and what follows it, until there is space.

## Test

`tests/known_issues/fixed/history/oversized_branch_is_fetched_again.py`.
