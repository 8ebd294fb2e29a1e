# The admin API took what it should refuse

Found by the model-run test of clients.

## How it showed

It set a password of one character, and answered 200 to a new name for a deactivated account.

## Cause

Only the command checked the length, and the handler returned early for such an account.

## Fix

Both hash a password through one function, which checks it. A change to a deactivated account gets 400, after the wait for the workers.

## Cost

So does the retry of a request that both renamed and deactivated an account. Its message says that the account is deactivated.

## Test

`admin_api_takes_what_it_should_refuse.py`.
