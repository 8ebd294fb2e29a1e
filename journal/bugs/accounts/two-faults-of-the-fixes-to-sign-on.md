# Two faults of the fixes to sign-on

Found by the model-run test of the fixes to sign-on.

## How it showed

A page confirmed a device's code whose first answer a new password had ended. And a fresh login was ended by the withdrawn token that it had not been allowed to replace.

## Cause

A repeated answer was compared only by its user. The new, weaker token was dropped.

## Fix

A repeat must rest on the same password. The weaker token is kept as a spare, and takes over when the other is refused.

## Test

`fixed/accounts/allow_page_confirms_a_dead_ticket.py` and `fixed/accounts/kept_token_ends_a_fresh_login.py`.
