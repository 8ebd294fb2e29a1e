# While any partition is down, a remote user's change of keys holds up all that its server sends

Found by the model-run test of recorded requests.

## How it showed

With one partition without a majority, a transaction that carries a change of keys gets 503 after ten seconds, and its server
sends nothing else until that succeeds.

## Cause

Nothing tells which partitions hold a remote user's rooms, so all are asked, and the answer waits until each of those rooms
has noted the change.

## Why it is still open

The work is durable before the wait, so the transaction could be answered at once. But a sync that starts after that 200
would then lack the change, which breaks Fresh, and the fault check rightly holds remote keys to it. Keeping both needs the
rosters to hold remote users, so that only their partitions are asked. That changes the thin records and every roster, and
was not attempted.

## Test

`new_keys_get_503_in_an_outage_and_are_announced_once_accepted` in `crates/halyard/tests/federation/outage.rs` pins the
present answer.
