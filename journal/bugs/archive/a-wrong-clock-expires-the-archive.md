# A wrong clock expired moments early

Found by a model-run review.

## How it showed

A single server of release 0.4.0 was restarted with its clock ten years ahead. A moment that was a minute old could no longer be restored.

## Cause

Age was the present clock less the cut's time.

## Fix

The archive keeps how long leaders saw pass on their monotonic clocks. Age is that, or else the wall clock's difference less its two largest jumps.
Counting only running time would never be early, but a cluster that restarts more often than hourly would never expire anything.

The cost is that the two longest stops delay expiry, and so erasure, by their length. A clock that jumps ahead three times, and never back, gains the smallest jump.
That cannot be told from three stops.

## Test

The tests in `crates/archive/src/ages.rs`.
