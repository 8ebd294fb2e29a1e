# A limit showed whose an email address is

Found by the model-run test of the fixes to access.

## How it showed

After wrong logins by an address, logins by its account's name got 429, and those by other names did not. Release 0.6.0 did not do that.

## Cause

[An earlier fix](a-login-by-address-had-its-own-rules.md) spent the account's allowance on logins by address. It hid the refusal there, but not at a login by name.

## Fix

An account's addresses share an allowance of their own, whose refusal stays hidden. One allowance for both would have to be hidden at a login by name too,
which would then call the right password wrong whenever somebody guesses at an address.

## Cost

An account with an address can be guessed at twice as fast as one without, where 0.6.0 allowed up to 21 times. [A later fix](an-address-doubled-the-guesses.md) ended that.

## Test

`fixed/accounts/limit_shows_whose_an_address_is.py`. The last step of `address_has_other_limits_than_a_name.py` now guesses by further addresses, not by the name.
