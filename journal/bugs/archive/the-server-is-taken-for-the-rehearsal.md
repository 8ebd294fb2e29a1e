# A server that was cut off from its archive was taken for the rehearsal

Found by the model-run test of rehearsals.

## How it showed

The server could not reach the archive for 30 s while a rehearsal ran. It never archived again.

## Cause

The rehearsal took the quiet claim. Whichever cluster saw the other renew it gave up for good.

## Fix

The rehearsal takes no claim. If a twin at the very same addresses does, the cluster that has run for longer takes it back, and the twin yields.
A cluster that release 0.4.0 has wrongly noted as a rehearsal is held back until `halyard admin take-over`.

## Test

`cut_off_cluster_is_taken_for_the_rehearsal.py`, and the tests in `crates/archive/src/verdict.rs`.
