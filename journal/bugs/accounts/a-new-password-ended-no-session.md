# A new password on the account page ended no session

Found by the model-run test of sign-on.

## How it showed

Someone who had logged in with the old password kept their access token, and could refresh it.

## Cause

The page sent `SetPassword` with an empty list of devices.

## Fix

It logs out every device, unless the user ticks "Keep my devices signed in". A form without that field logs out.

Whether a command ends sessions cannot follow from its commit alone, since a repeat commits nothing and must wait for the workers too. So commands
still say it, and debug builds check that against each commit.

## Test

`page_password_leaves_every_session.py` in `tests/known_issues`.
