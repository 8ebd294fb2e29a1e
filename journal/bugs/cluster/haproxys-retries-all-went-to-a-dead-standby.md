# HAProxy's retries all went to a dead standby

A fault test, `while_standbys_are_killed_paused_and_starved`, once got a 503 from HAProxy after 0.3 s while two sync nodes were up.
That run left no trace of the retries, so this cause is the likely one. It was then shown on mocks.

## Cause

HAProxy can steer a retry only by a hash, and each retry of a request hashed the same key, that of the shard's standby. If the
standby had died too and no check had failed yet, all three went there.

## Fix

The table now leads from each node's key to the next node's, and a retry keeps the key that it used. So a request tries its
owner, its standby and the two nodes after that. This costs one more entry for each node.

## Test

`retries_all_go_to_a_dead_standby.py` in `tests/known_issues/fixed/proxies/`, on HAProxy 2.6 and 3.2.
