# An account over its quota could not delete

Found by the model-run test of clients.

## How it showed

It got 403 for redacting, cancelling a delayed event, deleting a pusher, forgetting a room and searching.

## Cause

Every `PUT` and `POST` counted as a write, but for a list that lacked these.

## Fix

Searches are free. The rest, and storing a filter, are allowed at a slow pace, since each also stores something.

## Test

`account_over_its_quota_cannot_delete.py`.
