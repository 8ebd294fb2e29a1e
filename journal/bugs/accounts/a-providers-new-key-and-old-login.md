# A provider's new key was refused, and its old login believed

Found by the model-run test of sign-on.

## How it showed

Logins got 502 for 30 s after the provider changed its key. A provider that ignored `prompt=login` confirmed closing an account with a login from a
month before.

## Cause

The keys were fetched only every 30 s. `auth_time` was not read.

## Fix

A signature that fails has the keys fetched once more. A confirmation is refused if its `auth_time` is over 20 minutes before the token. One that has
none is taken, since the claim is optional.

## Test

`login_fails_after_the_provider_changes_its_key.py` and `stale_provider_login_confirms.py` in `tests/known_issues`.
