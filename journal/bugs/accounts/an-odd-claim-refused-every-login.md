# An odd claim refused every login

Found by the model-run test of clients.

## How it showed

Every login got 502 if the ID token had `address` as a text.

## Cause

`openidconnect` parses all standard claims, and checks a signature only on a token that it has parsed.

## Fix

It is shown only the claims that we use. We have it check the original's signature with each of the provider's keys.

## Test

`odd_claim_refuses_every_login.py`, and `test_only_a_token_for_us_logs_in`, which now has a wrong signature too.
