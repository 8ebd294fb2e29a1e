# A member's first stay is listed before the room's creation

Found by the model-run test of the fixes to federation.

## How it showed

A message crossed Bob's first join. He left without having scrolled back, rejoined, and scrolled back. `/messages` had his first stay before all
earlier history. So it was in 9 of 152 random rooms.

## Cause

By the code, the backfill of the rejoin's gap walks down the other side into history from before the first join. The whole page is filed in the
gap that was asked for.

## Why it is still open

No fix has been tried yet.

## Test

`known_issues/federation/first_stay_is_listed_before_create.py`, which is expected to fail.
