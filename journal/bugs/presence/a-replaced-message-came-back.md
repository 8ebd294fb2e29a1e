# A replaced status message came back

Found by the model-run record under faults.

## How it showed

A device that had a new message moved to a sync node that had just been cut off, and was sent the old one. It kept that for up to 3 s.

## Cause

A device from another node is sent the last 5 s of changes again. The node took those from its own copies, although it had not yet looked at the log's records, or knew that a copy was in doubt.

## Fix

Such a device is told nothing until the node has looked at the records up to its mark's position, and has read each doubted message in its picture. Its answers do not wait, and carry the mark over.
After 5 s it is told anyway, so a partition that is down holds up no more than before. A failed read is repeated after 1 s, not 3.

Leaving out only the doubted users would have hidden their states for as long as their accounts' partition is down.

## Cost

Presence can come up to 5 s later after a change of nodes, and usually under half a second.

## Test

`a_worker_that_resumes_does_not_bring_back_a_replaced_message` in `crates/sync/presence/src/tests/mod.rs`.
