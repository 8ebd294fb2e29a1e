# A return to a snapshot went unnoticed, though the archive knew better

Found by a model-run review. It was listed as a limit.

## How it showed

With every disk on a snapshot, the status was in order, one-time keys were given out again, and the old history became the archive's latest.

## Cause

The leader compared the archive with the log only by epoch.

## Fix

The claim names an era and a position. A log that lacks them records a loss, leaves the archive alone and is held back, until the operator restores or
takes over. A worker that starts waits for that verdict, for 5 s if the archive hangs.

Without an archive in reach, or for a snapshot of the last 5 s before the cluster stopped, there is still no witness. The rule also covers a snapshot of memory,
from the next renewal on, but no test has resumed one.

## Test

`the_archive_shows_a_return_to_a_snapshot_and_keeps_what_that_lost` in `crates/halyard/tests/operations/twins.rs`.
