# A restore moves the published expiry of a replaced signing key

Found by the model-run test of the operator's tools.

## How it showed

A backup was taken, the key changed, and the backup restored with the present key. The old key then vouched for events up to the restore, also after
`adopt-keys` had been given the answer with its first expiry.

## Cause

The backup has the old key as current, so the first start retires it at that moment. `adopt-keys` only ever raised an expiry.

## Fix

`adopt-keys` takes the document's expiry if that document has our present key as current. Any other may be older than a later use of the key, and
other servers would then refuse our events from that time.

## Test

`tests/known_issues/fixed/restore/restore_extends_an_expired_key.py`, and `only_a_document_of_our_present_key_lowers_an_old_keys_expiry` in
`crates/federation/peers/tests/signatures.rs`.
