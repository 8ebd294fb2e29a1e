# A message from the other side of a split was in no client's timeline

Found by the model-run test with real servers.

## How it showed

A split healed, and one commit brought three messages. The middle one was by a kicked user and older than our join, so it was listed as history. Sync had the other two, and its `prev_batch` lay before both.

## Cause

A late event that no hole or descendant claims stays in its commit. Sync left it out, and ended only at the commit's start.

## Fix

A sync's timeline ends at any late event that its user may see. So what sync does not show is always behind `prev_batch`, also in commits that are stored already. The news before such an event is
then paged to, and still counts as unread.

## Test

`a_sync_passes_over_no_late_event_in_the_middle_of_a_commit` in `crates/halyard/tests/federation/backfill/order.rs`.
