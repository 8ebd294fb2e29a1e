# A log on snapshots vouched for old stores

Found by the model-run test of storage.

## How it showed

Store C was down, and A and B took a message. The log nodes and B then returned to snapshots from before it, and all but A started. B and C got a grant
and took writes. When A returned, its rows went to `outvoted/`. The message was gone, and the status was in order.

## Cause

A log that had restarted whole made grants if its folders were no copies. A snapshot of a filesystem passes for the original.

## Options

Every disk within reach is exactly as a power cut at the moment of the snapshots would have left it. So no rule can go on after the one and wait after the other.

| Option | Outcome |
|---|---|
| Grant, and report a loss if A returns with more | Rejected. Reads lack the message meanwhile, and the histories have parted by then. A may also hold it as an entry that it had not applied, as after any power cut |
| Wait only if the map had C as down | Rejected. C can die after the snapshots |
| A setting for those who use no snapshots | Written and taken out. It brings the loss back |
| **Grant only once a leader has proven the log** | Chosen |

## Fix

A replica asks the log to stand in for a peer only if the log is sure of its partition. That holds on each upgraded store. From format 6 on a petition
also names its ground, and the log checks it.

## Cost

Availability. After the log has restarted whole, a partition with a dead or wiped store waits for that store or for forcing, unless its other two ran on.
Release 0.4.0 served again after about 5 s. Forcing loses no write there, but resets every client. Three stores hold every partition, so a small cluster waits whole.

## Tests

`a_log_that_has_restarted_stands_in_for_no_store`, and in the model `a_log_and_a_replica_that_go_back_together_are_safe` and `without_a_proof_an_old_log_vouches_for_an_old_disk`.

Two tests required the unsafe grant, and were replaced. `with_a_log_of_five_only_partitions_wait_for_what_a_power_cut_took` and the odd seeds of the fault check's
`one-dead` now require the wait and its words in the status, and then service with nothing lost.
