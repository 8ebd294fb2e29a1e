# A one-time key was given out again just after a loss

Found by the project's own tests, in the first run of CI on an optimized build.

## How it showed

Two tests of lost history failed in one run. In one a key that had been claimed before a return to a snapshot was given out again. The other failed once more in 36 plays
on busy cores.

## Cause

By reading, two races. Which of them showed is not traced.

- A command that is decided on another thread has its rows from before it began there, and the log's list of unrecorded positions from after. A position that was recorded in between was in neither, and an unknown position counted as later than the loss.
- Audits of a partition overlap, and the last to end set its view of the log, even if it had seen less.

## Fix

A position that the log has given, and that neither has, is read from the partition's newest rows. An audit replaces no later view of the same history.

## Test

`after_a_token_has_shown_a_return_to_a_snapshot` and `nobody_gets_an_earlier_key_while_the_cluster_starts_on_copies` meet it only by chance.
`an_audit_that_ends_late_replaces_no_later_view_of_the_same_history` has the second race.
