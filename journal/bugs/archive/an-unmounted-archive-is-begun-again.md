# An empty mount point got a new archive

Found by the model-run test of rehearsals.

## How it showed

With the archive's disk unmounted, or a folder of its own on each machine, the status was in order and the writes went to the local disk.

## Cause

The leader wrote a label wherever there was none.

## Fix

The cluster remembers which archive it has in which place, and writes to no other there until `halyard admin accept-archive`. The status asks every log
and store node which archive it sees.

## Test

`an_emptied_folder_is_begun_again_only_on_the_operators_word` in `crates/halyard/tests/operations/archive_faults.rs`, `unmounted_archive_is_begun_again.py` and
`leader_archives_to_a_folder_of_its_own.py`.
