# A bridge kept its logins for users that it had lost

Suspected in a model's reading of an earlier fix, and then shown.

## How it showed

A bridge logged in as Ann. `bridges add` narrowed its namespace so that it lacked her, and that token still worked.

## Cause

Narrowing ended only [tokens that name no bridge](a-bridges-logins-outlived-it.md).

## Fix

Once a registration has replaced another, `bridges add` expires the bridge's tokens for all users that it lacks, so a repeat finishes an attempt that failed. A login checks afterwards
that its bridge still has that user.

## Cost

Adding a known bridge again goes through all accounts.

## Test

`narrowed_bridge_keeps_its_logins.py`.
