# The sign-in page waited for any partition that was down

Found by the model-run test of sign-on.

## How it showed

With registration closed and one partition without a replica, each sign-in page took 10 s, also for users whose own partition was healthy.

## Cause

It looked for a registration token on every partition, to choose whether to offer signing up.

## Fix

It looks for a second, and offers it if it cannot tell. Signing up makes its own check.

## What is left

The page still takes that second during such an outage.

## Test

`sign_in_page_waits_for_a_foreign_partition.py` in `tests/known_issues`.
