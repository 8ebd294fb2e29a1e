# An upgrade was not ordered with its user's writes of the levels

Found by the model-run test of a record under faults.

## How it showed

A write of the power levels that its client had given up landed after the same user's acknowledged upgrade, and opened the replaced
room again. An abandoned upgrade likewise overwrote later levels and the canonical alias.

## Cause

Only the tombstone was compared with the request's stamp. The levels and the emptied alias went in beside it, unordered.

## Fix

The upgrade uses the same path as any batch that names what it expects, which orders all of its events. Its own check is deleted.

## Cost

A user who changes the levels while their own upgrade is under way, and has been for 2 s, gets 503 for the upgrade. The test of an
upgrade beside working moderators had one user do both, and now has two.

## Test

`abandoned_upgrade_overwrites_the_levels.py`.
