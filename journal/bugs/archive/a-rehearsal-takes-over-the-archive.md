# A rehearsal took over the archive while the server was down

Found by the model-run test of restores. The manual had warned of it.

## How it showed

The server was stopped, and an earlier moment was restored on another machine. The next real restore had the rehearsal's message, and lacked a real one.

## Cause

Any restored cluster took a claim that had been quiet for 20 s.

## Fix

A restore at other addresses is a rehearsal until an operator says otherwise, and never looks at the claim. So a real restore onto new addresses needs `--take-over`.
[Which cluster is the server](../../which-cluster-is-the-server.md) has the design.

## Test

`a_copy_and_a_restore_elsewhere_stay_rehearsals_while_the_server_is_down` in `crates/halyard/tests/operations/twins.rs`, and `rehearsal_takes_over_the_archive.py`.
