# A search's lists were copied for each partition

Found by the model-run test of features.

## How it showed
On 128 partitions, one search with 500,000 `not_senders` took a sync node over 3 GiB. A long list of ignored users did the same to small searches.

## Cause
Replies were charged to the budget, and queries were not. Each partition's query had its own copy of the lists, and all were encoded and sent at once.

## Fix
Every read measures its query. One of 16 KiB or more is charged, and a request has at most 4 MiB of those under way, which also bounds what the stores decode for it.
A query is copied only after that wait. A search's queries share their lists, and `read_all` shares its whole query.

Charging alone would not do, since one request may overdraw the budget.

It costs each read a pass over its query, and a huge search asks its partitions one after another.

## Test
`fixed/limits/search_is_copied_for_each_partition.py`, also with `--ignored`. On 64 partitions the node grew by 358 and 533 MiB, and now by 65 MiB at most.
