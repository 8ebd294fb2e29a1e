# A restore loses a large filter

Found by reading.

## How it showed

After a restore without an archive, a sync with a filter that was stored after the backup gets 400.

## Cause

A filter that deflates to over 3 KB does not fit in its id, so its only copy is lost.

## Fix

None was found. These were weighed, and none was built.

| Option | Why not |
|---|---|
| A reset without the filter | It breaks Private for good: a bot would act on rooms that it had excluded, and never learn why |
| A reset with no rooms | It is silently partial |
| A longer id | Proxies refuse a request line of over 8 KiB, and a filter may have 64 |

So no server can answer by such a filter: it is neither in the restored data nor in the request. The refusal tells the client to upload the filter again. Its next sync then gets the reset.

## Test

`restore_refuses_a_large_filter.py`, which is expected to fail.
