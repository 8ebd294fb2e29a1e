# Connections to other servers took the disk's files

Found by the model-run test of limits.

## How it showed
A node with every role exited with "the disk failed" when one user asked for keys on 256 hung servers twice a second. So did a nearly full one that sent a room key to 2,000 healthy servers.

## Cause
Nothing bounded connections to the outside, or those to the two private ports. The next flush got `EMFILE`.

## Fix
[One budget of open files](../../one-budget-of-open-files.md), which also has the cost.

A full node also answered an OAuth app's refresh with 429, which such an app takes for a logout. It now gives 503 there.

## Test
`fixed/limits/connections_take_the_disks_files.py`, also with `--sending` and `--private`, the tests of `crates/base/files`, and `clients_cannot_take_the_files_that_the_disk_needs`.
