# A fast clock purges the days to keep, in the first hour

Found by the model-run test of the fixes to writes and sync.

## How it showed

With the clock a year ahead, one more message was enough for `--keep-days 30` to delete that day's.

## Cause

Without a policy the count of time begins after an hour. Until then [the room's newest event](a-fast-clock-purged-the-days-to-keep.md) stands in, and the wrong clock dated that.

## Fix

Without a count, as also before the finalize, `--keep-days` purges nothing. It prints the date that its clock gives, for `--before`. The cost is that second command.

## Test

`tests/known_issues/fixed/moderation/fast_clock_purges_after_one_message.py`.
