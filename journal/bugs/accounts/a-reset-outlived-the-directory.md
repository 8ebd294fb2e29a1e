# A reset password outlived its entry in the directory

Found by the model-run test of sign-on.

## How it showed

After `accounts reset-password`, Ann's LDAP password was refused, and the new one worked when her entry had been deleted.

## Cause

Only the user's own change of password refused an account that has none.

## Fix

With a provider or a directory set up, the command and the admin API refuse it too. The command has `--own`, for leaving a directory. The store cannot
decide this: an account does not know the links that lead to it.

## Test

`reset_password_outlives_the_directory.py` in `tests/known_issues`.
