# A running copy of the data wrote to the archive too

Found by the model-run test of rehearsals.

## How it showed

A node's folder was copied and started elsewhere. The latest moment then had the trial's messages, and lacked real ones.

## Cause

A claim counted as a cluster's own if it had its epoch, which a copy keeps.

## Fix

A copy at other addresses is a rehearsal. One at the same addresses first watches the claim, which costs a return to a copy 20 s. The claim names the
writer's run, which only memory holds, and its place in the log. See [Which cluster is the server](../../which-cluster-is-the-server.md).

## Test

`a_copy_and_a_restore_elsewhere_stay_rehearsals_while_the_server_is_down` in `crates/halyard/tests/operations/twins.rs`, and `running_copy_shares_the_archive.py`.
