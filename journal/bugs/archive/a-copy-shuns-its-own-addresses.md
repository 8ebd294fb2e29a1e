# A copy that was given the server's addresses never started

Found by a model-run test of the operator's tools. [The fix for copies](a-copy-joins-the-real-cluster.md) caused it.

## How it showed

Three copies were tried at other addresses, and then got those of the stopped server. They never reached each other, so `take-over` failed.

## Cause

The server's addresses were shunned until a take-over, whatever the plan said since.

## Fix

A node shuns no address of its own plan.

## Test

`tests/known_issues/fixed/copy_never_starts_at_the_old_addresses.py`.
