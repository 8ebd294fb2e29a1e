# An old outage gave a new push up

Found by the model-run test of weeks of running.

## How it showed

Two weeks after a gateway's outage of a day, a new notification was given up after one second of failures. And after a day's outage a notification
was dropped although the gateway had taken nothing.

## Cause

The time of failing was cleared only when something was taken, and not when the last notification was withheld. And a 400 or 413 for counts alone
passed for proof that the gateway works.

## Fix

The time is cleared whenever a pusher has nothing left to push, which also mends one that is stored already. Only a gateway that takes the counts has
shown that it works.

## Test

`an_outage_counts_no_longer_once_nothing_waits` and `a_gateway_that_refuses_counts_has_not_shown_that_it_works` in
`crates/halyard/tests/accounts/push.rs`.
