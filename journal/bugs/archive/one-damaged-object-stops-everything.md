# A damaged label, claim or last cut stopped every restore, or the archive

Found by the model-run tests of the operator's tools and of rehearsals.

## How it showed

One flipped bit in the label or the newest cut made every moment unrestorable. One in the claim or that cut also stopped the archive for good.

## Cause

Each was read first, and its error ended the work.

## Fix

Each cut repeats whose the archive is. A restore and the leader use the last cut that can be read, and the leader writes the label and the claim again.
A restore of a damaged moment names the one before. If release 0.4.0 wrote the last cut and the label is lost, the restore says that it cannot check the secret.

## Test

`a_damaged_label_claim_and_last_cut_stop_neither_a_restore_nor_the_archive` in `crates/halyard/tests/operations/archive_faults.rs`,
`damaged_last_cut_blocks_every_restore.py`, `damaged_label_blocks_every_restore.py` and `damaged_claim_stops_archiving.py`.
