# HAProxy's retries all went to a dead standby

Found by a fault test. `while_standbys_are_killed_paused_and_starved` once got a 503 from HAProxy after 0.3 s while two sync nodes were up.
That run left no trace of the retries, so this cause is the likely one. It was then shown on mocks.

## Cause

HAProxy can steer a retry only by a hash, and each retry of a request hashed the same key, that of the shard's standby. If the
standby had died too and no check had failed yet, all three went there.

## Fix

The table now leads from each node's key to the next node's, and a retry keeps the key that it used. So a request tries its
owner, its standby and the two nodes after that. This costs one more entry for each node.

The search for those keys had a fault of its own. HAProxy's hash multiplies by 65,599, which is one less than a multiple of 64. So with 64 or 128 nodes up, keys of
digits alone did not reach every place in 300,000 tries, in a copy of the search in Python. Each key now has a character of 64 kinds, and a few thousand tries suffice.

## Test

`retries_all_go_to_a_dead_standby.py` in `tests/known_issues/fixed/proxies/`, on HAProxy 2.6 and 3.2.
