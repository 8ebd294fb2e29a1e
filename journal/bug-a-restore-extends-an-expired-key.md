# A restore moves the published expiry of a replaced signing key

Found by the model-run test of the operator's tools.

## How it showed

A backup was taken, the key changed, and the backup restored with the present key. The old key then vouched for events up to the restore, also after
`adopt-keys` had been given the answer with its first expiry.

## Cause

The backup has the old key as current, so the first start retires it at that moment. `adopt-keys` only ever raises an expiry.

## Why it is open

`adopt-keys` could lower the expiry to the document's. But a document may be older than a later use of that key, and other servers would then refuse
our events from that time. Lowering it only if the present key signed the document should be safe. That has not been tried.

## Test

`known_issues/operator/restore_extends_an_expired_key.py`.
