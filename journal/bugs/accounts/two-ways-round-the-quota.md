# Two ways round the quota

Found by the model-run test of the fixes to quotas.

## How it showed

One account's two joins of 9 MB rooms filled a disk that had 60 MiB to spare. 95 to-device messages from one remote user filled three of six stores of 200 MiB.

## Cause

As read from the code: a remote join is charged to nobody, and a server's quota goes by the free space of the store that counts it.

## Fix

None yet. Charging a join to its user was tried, and one large room then spent that user's whole quota.

## Test

`one_accounts_joins_fill_the_disk.py` and `flood_fills_other_stores.py` still show it.
