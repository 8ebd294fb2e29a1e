# An email address doubled the guesses at a password

Found by the model-run test of accounts.

## How it showed

Strangers who had used up an account's logins by name got as many again by one of its addresses.

## Cause

The two had an allowance each, because [a shared one showed whose an address is](a-limit-showed-whose-an-address-is.md).

## Fix

Only one direction shows: a login by name must not feel guesses at an address. So the name keeps its own limit, and both also draw on a hidden allowance that is ten larger. A login by address is checked only
while that has a whole burst left for the name. Halving both limits was the other option, and would have made it twice as easy to keep any user out.

## Cost

Guesses that begin with an address get a head start of 20, once, and then the same rate. Guesses at a name now also hold up logins by address, with the same reserves.

## Test

`address_doubles_the_guesses.py` and `guesses_by_email_get_what_those_by_name_leave_and_take_nothing_from_them`. `limit_shows_whose_an_address_is.py` is unchanged.
