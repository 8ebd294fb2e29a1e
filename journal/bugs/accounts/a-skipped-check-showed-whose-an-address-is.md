# A skipped password check showed whose an address is

Found by a model-run test of the day's fixes. No release had it.

## How it showed

A stranger guessed at a name, then at an email address, and timed a login of his own behind those. It took about 40 ms if the address was that account's, and over 170 ms if not.

## Cause

A guess that the account's hidden allowance refused was not hashed. The 3 s of its answer hid that, but the asker's own line for hashing did not.
Since [name and addresses share that allowance](an-address-doubled-the-guesses.md), guesses at a name could bring it about.

## Fix

A refused guess makes the reads and does the work of a wrong one: a password that cannot be right is checked against the account's own hash. A check against no account was the other option, and would still have shown for an imported
hash, which has another cost. A directory is asked only about a name that nobody has, so that it locks no account.

## Cost

A refused guess now costs a hash, as one at an unknown address always did. Every login by address makes two more reads, so that all reach the line alike.

## Test

`skipped_check_shows_whose_an_address_is.py` counts the checks.
An imported hash's cost still shows that an address has some account, as in 0.6.0. `imported_hash_shows_that_an_address_has_an_account.py` expects that.
