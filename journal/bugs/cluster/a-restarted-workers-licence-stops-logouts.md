# A logout waited for a worker that had crashed and was running again

Found by the model-run test of overload.

## How it showed
A worker crashed and restarted while a partition had no majority. Whoever once had a room there got 503 for a logout.

## Cause
The old licence could be retired only once every partition had barred it. A name does not show that its last holder is dead: that may be paused elsewhere.

## Fix
A process's number now holds a hash of the kernel's boot id, the network namespace and the address at which it listens. A successor that
finds its own hash there holds that very socket, so it retires the licence at once. A lock file would do too, but workers keep no data.

A worker that stays down, or returns after a reboot or elsewhere, still has to be barred. Nobody can tell it from one that is cut off together with the partition.
Leaving out the rooms that the user has left would be unsound, since a stale worker could vouch for them again after a rejoin.

## Test
`tests/known_issues/fixed/accounts/logout_fails_after_a_workers_crash.py`
