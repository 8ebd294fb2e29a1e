# A newcomer was told that her own name was taken

Found by the model-run test of recorded requests.

## How it showed

Of 300 people whose two first logins overlapped, 15 to 20 got that page.

## Cause

The other login made the account between two reads.

## Fix

The reads have changed places, so an account that exists is always judged by its store.

## Test

`fixed/accounts/newcomer_is_told_her_name_is_taken.py`.
