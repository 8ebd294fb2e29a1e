# A relay that reaches no store holds up large commits

Found by the model-run test of recorded requests.

## How it showed

One relay lost its links to the store and to the other relays, and its worker reached everyone. Each commit of over 128 KiB then woke its polls 10 s late.

## Cause

A worker asks its relay for a large body, and turns to a store only once the relay is silent or has given up. This one answers pings, and tries for 10 s.

## Fix

The worker cannot tell that relay from one that is busy with a large merge. With a deadline, every worker would turn to the stores at once, which is what
relays are there to prevent. So the relay greets the partition's replicas while it fetches, and gives up once all are silent by the wire's own measure. A
busy store still answers pings, and a congested one gets longer.

## Test

`tests/known_issues/fixed/limits/relay_without_stores_holds_large_bodies.py`.
