# A login by email address had rules of its own

Found by the model-run tests of accounts and of outside programs.

## How it showed

A slow imported hash, or a directory that was down, showed a stranger that an address had an account. Guesses at an address kept its owner out, and each
address gave a further allowance of guesses. An address with an international domain counted as two.

## Cause

The login had its own limiter, so that the account's would not show. Its delay was a floor of 1.5 s, which errors skipped.

## Fix

It passes a limit of the account too, [which is no longer that of its name](a-limit-showed-whose-an-address-is.md). Where only that limit refuses, the password is not checked and the answer is the usual refusal, whose text names both
causes. An IP address at which the account is in use passes the address's own limit. Every failure asks the directory, and waits 3 s for each login that is under
way at that address. A right password is answered at once, so guesses cannot hold the owner up, as a queue for each address would.

Domains are kept in ASCII. One that 0.6.0 stored in Unicode is still found, mailed and removed, and keeps others from its ASCII form.

## Cost

A mistyped password with an address is answered after 3 s.

## What is left

While other logins keep the queue of hashes longer than the delay, a costly hash can still show in the time.

## Test

`address_has_other_limits_than_a_name.py` and `failed_login_shows_that_an_address_has_an_account.py` in `tests/known_issues/fixed/accounts`, and
`upgraded/international_address_has_two_owners.py`.
