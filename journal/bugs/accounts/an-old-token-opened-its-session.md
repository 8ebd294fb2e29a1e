# An old access token opened its session

Found by a model-run reading of the docs.

## How it showed

An access token worked after it had been refreshed. By reading, whoever had the founding secret could also open an expired one, and use the lasting token inside.

## Cause

A session had one token for life, and each access token was that one, sealed with a date.

## Fix

The stored hash covers a secret of each access token, and its date. A refresh replaces it. Eight bytes of it stay, so that an old token gets a soft logout and can still
revoke its session. The session's own token follows from a root that only refresh tokens hold, so none can be forged from an access token.

At first every refresh replaced the token, and that stopped matrix-rust-sdk's sync. Each of its two polls refreshes when it gets a 401, and retries only once, so the second
refresh ended the first one's retry. A refresh within two minutes of the last now gives the same token again. A refresh also wakes parked polls, so one with the old
token is now refused only when it has something to say, or its time is up.

The model-run test of this change found that a refresh voided a confirmation under way, which was bound to the whole hash (`refresh_voids_a_confirmation.py`).

## Cost

Format 6. A refresh waits for a roll call of the workers, for 2 s at most. The first message under a new token passes the fence. A request that is under way with the old token gets a soft logout, and must be repeated.

## What is left

A session from before the finalize has no root. Until it ends, the founding secret still turns one of its access tokens into a refresh token.

## Test

`refreshed_token_goes_on_working.py`, and `the_founding_secret_makes_nothing_of_an_expired_token`.
