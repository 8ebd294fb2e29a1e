# A spent quota for fetching withheld messages that the server held

Found by the model-run test of clients. It came with that quota.

## How it showed

After a `limited` sync, a page of 20 messages got 503, though the five that the client lacked were stored. So did the context of one.

## Cause

The page reached a hole, the fetch was refused, and that refusal replaced all that had been read.

## Fix

The page ends before the hole, with a token. Only a page that gets nowhere is refused. A context is given with an empty side.

## Test

`quota_ends_history_silently.py`.
