# The loss of more than twelve relays stopped a cluster that the log could have served

Known since [a crowd at the log](a-crowd-at-the-log.md), and shown by the model-run test of storage.

## How it showed

With all 13 relays killed, one worker and one store took no write.

## Cause

Whether a node may turn to the log went by the number of relays, as a measure of the cluster's size.

## Fix

It also goes by the number of nodes. Up to 88 relays could always call the log at once, so in a cluster of that size every node may.

A larger one still stops until a relay is back. A crowd of hundreds kept the log from holding a leader, and then no relay could return
either. Letting them call would trade an outage that any one relay ends for one that may not end.

## Test

`a_cluster_that_the_log_could_serve_alone_outlives_all_its_relays` in `crates/base/cluster/src/topology.rs`.
`known_issues/storage/loss_of_many_relays_stops_all.py` shows what is left.
