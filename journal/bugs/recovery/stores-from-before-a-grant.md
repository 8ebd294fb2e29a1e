# Stores from before a grant could not be forced

Found by the model-run test of recovery.

## How it showed

All three stores went back to copies from before a grant. No partition got a leader, the status named no loss, and there was "nothing to force".

## Cause

Only a leader testified to a loss. These replicas may not lead in their own generation, and get no new one without the log's last commit.

## Fix

A replica that has heard its peers, and finds that the most recent of them lacks that commit, testifies to the loss itself.

The mirror image stopped a group too: the log and two stores go back, and only the third has the grant's generation. A replica that meets a generation which
the log lacks now asks for the one after it, whoever is in it.

## Tests

`stores_from_before_a_grant_report_the_loss_and_their_newer_disks_end_it` and `a_grant_that_only_one_store_remembers_stops_nobody`.
