# A flag that 0.1.0 had saved survived a move, and the way back from an upgrade failed

Found by the model-run test of the operator's tools.

## How it showed

A `serve` of 0.1.0 that had once run with `--open-registration` was moved to a new machine, with its backup and its plan. There,
registration was open without the flag. And after an upgrade, 0.1.0 could not restore its own backup into the folder.

## Cause

A plan of 0.1.0 was recognised only by the node's file beside it, which a move leaves behind. The way back failed because a newer
start writes `[media]` into each node's file, and 0.1.0 refuses a key that it does not know.

## Fix

A restore also recognises such a plan by the backup's format, drops the four settings that were flags, and says so.

The released binary cannot be changed, and the nodes need `[media]`. Leaving it out where it is the default would help only `serve`, and
would turn uploads off for a node that is started from that file. So the changelog's "Going back" has the missing step. With that
step, 0.1.0 restored its backup into a folder that this release had opened.

## Test

`nor_is_it_on_a_new_machine_that_has_only_the_plan_and_a_backup`, in `crates/halyard/tests/operations/folders.rs`. The way back needs the
old binary, and has no test in the project.
