# With a relay, forcing across a split never ended

Found by a model-run test of the fixes to recovery.

**How it showed.** The log's disks, or the stores', went back to before a split. Forcing sealed the log and failed after two minutes, each time. Killing the relay let it finish.
Release 0.4.0 has the first case. The second came with our own changes to forcing.

**Cause.** A relay answered heartbeats with the map of its feed. A sealed log has no feed, so no store heard of the partitions that forcing had listed.

**Fix.** A relay passes on its own map, which it gets with its heartbeats, if the feed has not brought that one by the end of the next report. A relay that still runs 0.4.0 has the fault.

**Tests.** The script `forcing_hangs_behind_a_relay.py`. Half the seeds of `random_repairs.py` have a relay.
