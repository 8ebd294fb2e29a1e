# A forcing failed every delayed event

Found by the model-run test of the fixes to recovery.

## How it showed

Only the log's disk was lost. After `force-recovery` a scheduled message failed with 409, although forcing promises to lose nothing unless a disk is old.

## Cause

Every forcing records that history may be lost, for the sake of one-time keys. Delayed events took that record for a loss.

## Fix

The log judges a forcing as it judges a whole restart. If folders vouch for the cluster, and each partition holds what the log had ordered, the map notes that
the record is only a precaution. Delayed events go by the last record that is more than that. A restore, a copy, a dropped split or `rolled-back` clears the note.

A lost log forgets its earlier records. So an event that is found to be from before a loss is marked in its own partition, as soon as a worker takes it up.

The note and the mark are format 6. Before the finalize, any forcing still fails them. Snapshots that all agree show no loss, so the operator must say so, as without forcing.

## Test

`forcing_drops_every_delayed_event.py`, and `a_forcing_is_a_sign_of_loss_only_if_the_disks_disagree_and_hides_no_other`.
