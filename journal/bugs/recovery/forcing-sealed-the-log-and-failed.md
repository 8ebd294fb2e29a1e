# Forcing sealed the log, and then failed or hung

Found by the model-run test of recovery.

## How it showed

In one case the log and one partition's stores went back to before two splits, of which other stores kept the second. In the other, a
partition's stores went back to before a drain and a split. Either way the log stayed sealed, however often the command was run.

## Cause

The command worked out the splits only after it had sealed. In the first case nothing knew the parent of the lost child, and it gave up.
In the second, by our reading of the code, it waited for the leader of a child of which only one blank copy existed.

## Fix

The plan is a pure function of what is left of each partition, and is made before anything changes. It keeps a partition, makes it again
from its parent, founds it empty, gives it up, or refuses. The command plans afresh before each step, so a second run finishes the first.

A child whose parent nothing knows gets any parent that has no later child. A later child would have named this split, so the true parent
is among those, and there always is one. A child that no disk holds is not waited for.

Disks on which two parents claim one child are now refused before the seal.

In one random run, a second command said that there was nothing to force while the log was sealed. The log had just changed its leader, and only a
leader shows the seal, so we take that for the cause. A command that has seen the seal now waits until it shows again.

## Test

`children_that_neither_the_log_nor_a_disk_knows_of_are_made_again` in `crates/halyard/tests/operations/splits/repairs.rs`, the tests of
`crates/halyard/src/admin/reshaping.rs`, and the scripts `lost_split_seals_the_log_for_good.py` and `blank_child_keeps_the_log_sealed.py`.
