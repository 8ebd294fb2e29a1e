# One deeply nested event failed its whole transaction

Found by the model-run test of federation, as a lead.

## How it showed

A transaction that held content of 125 levels got 400, if its body was not canonical JSON.

## Cause

The signature of such a body is checked against its canonical form, and that was written by a recursive parser with a limit of 127 levels.

## Fix

The canonical form is now written from the text without recursion, and a request's signature is checked at any depth. The event alone is dropped.

## Test

`a_signature_can_be_checked_at_any_depth`, and `tests/known_issues/fixed/federation/deep_event_spares_its_transaction.py`.
