# Bursts kept the limit on messages for good

Found by the model-run test of limits.

**How it showed.** After a restart, an idle cluster refused 78% of 200 receipts that came together every 2 s, and still did 80 s later. No release had this.

**Cause.** The rate could rise only to twice what was taken, and little of a burst is taken. The limit ends only once it refuses nothing.

**Fix.** While it refuses anything and the cluster has room, the rate rises whatever was taken.

**Cost.** After a crowd has been told to back off, the rate may rise further before they return.

**Tests.** `a_limit_ends_although_all_traffic_comes_in_bursts`.
