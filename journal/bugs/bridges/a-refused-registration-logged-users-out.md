# A refused registration logged users out

Found by the independent test of the operator's tools.

## How it showed

`bridges add` refused a file that had another bridge's `as_token`. It had already ended the old logins of the users whom that file would have dropped.

## Cause

The command ends those logins first, since nothing says afterwards whom the registration held. Only the store looked for a shared token.

## Fix

`Registry::admit` has that rule, and the command asks it before it ends anything.

## Test

`upgraded/refused_bridge_logs_users_out.py`.
