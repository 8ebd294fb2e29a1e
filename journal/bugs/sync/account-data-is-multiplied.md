# Tags and an ignore list were multiplied

Found by the model-run test of the fixes for stored JSON.

## How it showed

With 100,000 tags in each of 140 rooms, one sliding sync with a filter took a node past 4 GiB. And `/notifications` copied a large ignore list
for each room that had push rules of its own.

## Cause

Sliding sync kept a text, a set and a room's id for each tag, which is 33 times what the request was charged for.

The query for notifications has the ignore list in each set of rules. A sync node shares that list, but it is sent and decoded once for each
set. Each room that was then shown also read the list again and copied it twice, as did each room of a search. Sync copied it for each room
with a bundle.

## Fix

A room's tags are kept as sorted hashes of 8 bytes. The fingerprints in a `pos` are the same as before. A list that names tags now looks at each
tagged room to make its fingerprint.

A query for notifications holds 256 KiB of rules, or one set, and such queries go a few at a time. The sets are charged as they are made. A request's
readers share one ignore list, and queries for bundles share it too. Nothing changes in what is sent between nodes.

## Test

`tests/known_issues/fixed/limits/account_data_is_multiplied.py`, also with `--ignored`.
