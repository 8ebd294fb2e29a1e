# A cluster cannot be forced while a node that it needs has a new address

Found by the model-run test of the fixes to recovery.

## How it showed

Three machines went down. One was gone for good, and another came back with its disk at a new address. The status called that one
down, and `force-recovery` refused. Nothing was changed, and the old address is the way out.

## Cause

The command asks each node at the map's address, which only a log with a leader can change.

## Why it is still open

No fix was built. Trying the configured address too would not be enough, and would do harm: a store opens its replicas only once the map has
its address, and a sealed log changes no map. So the command would seal the log and then fail. The log must first learn to take a
change of address while it is sealed.

## Test

`known_issues/operator/moved_node_cannot_be_forced.py`, which is expected to fail.
