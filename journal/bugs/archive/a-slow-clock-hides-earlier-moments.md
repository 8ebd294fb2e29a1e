# After a slow clock, a restore to a time gave a later moment

Found by the model-run test of the operator's tools.

## How it showed

A node ran for a while with its clock an hour behind. A restore to a time before that held the mistake that it was to undo.

## Cause

The restore took the last cut whose time was early enough.

## Fix

It takes the cut after which the clock passed that time. If a clock that fell leaves several, it lists them, and each can be named by its own time.
Times that never fall were the other choice. They would not mend the archives that exist, and one fast clock would misdate every later cut.

## Test

The tests in `crates/archive/src/choice.rs`, and `slow_clock_hides_earlier_moments.py`.
