# A provider that refuses `offline_access` late stopped logins

Found by the model-run test of clients and connectors.

## How it showed

With a mock of Keycloak's `not_allowed`, a login that 0.4.0 takes ended with 502.

## Cause

We went on without the scope only if the browser's request was refused, and not if its code was.

## Fix

Either sends the browser there again without it. No real Keycloak was run. That was later [replaced](../../a-providers-refusal.md#the-setting): the setting is now required.

## Test

`fixed/refused_offline_code_stops_logins.py`.
