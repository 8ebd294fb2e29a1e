# A secret that had been replaced still opened sessions

Found by the model-run test of accounts.

## How it showed

An operator who changed the secret as the commands advised left the imported tokens working. The first secret and an access token from Synapse also made a
refresh token, which took the session from its owner.

## Cause

Ending imported tokens was a separate command that no output named. A refresh token without a root was taken around any token that was not marked as rooted.

## Fix

`drop-old` logs imported devices out unless it is given `--keep-imported`. A refresh token without a root may hold only a token that Halyard made before
format 6. Synapse's are never in one, and neither are today's plain tokens, which had the same fault.

## Cost

A routine change of secret needs the option, or it logs imported bots out.

## What is left

A refreshable session of release 0.4.0 has no root, so a forged refresh token for it cannot be told from its own.

## Test

`no_token_that_follows_from_an_old_secret_outlives_it` and `the_founding_secret_makes_no_refresh_token_of_an_access_token` in `crates/halyard/tests/operations/accounts`.
