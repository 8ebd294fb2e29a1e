# An abandoned refresh ended the token that its retry had got

Found by the model-run test of recorded requests.

## How it showed

A paused worker resumed two minutes later, and the client's newest token got 401.

## Cause

The command that replaces the access token was not ordered by its stamp.

## Fix

It is, for each device.

## Test

`fixed/accounts/abandoned_refresh_ends_the_newer_token.py`.
