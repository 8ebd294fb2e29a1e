# One newcomer took any number of names

Found by the model-run test of sign-on.

## How it showed

Each further post of "Choose a user name" made another account, to which nobody could log in.

## Cause

The account was made before the link was looked at.

## Fix

The link is read first. Requests that race agree on one name through a decision, which is final. If somebody else gets that name first, they go on to
the next decision. Writing the link first would have opened that other person's account.

## Cost

A first login has one more write, which may be on another partition.

## Test

`one_newcomer_makes_many_accounts.py` in `tests/known_issues`, and `test_first_logins_that_race_make_one_account` in
`tests/clients/test_providers.py`.
