# A removal missed people who had no session

Found by the model-run test of clients and connectors.

## How it showed

30 s after his LDAP entry was deleted, a user logged in from an open page, and his delayed message went out.

## Cause

The rounds asked only about accounts with an open session.

## Fix

They ask about every active account that has a backing. So a provider is also asked about people who have logged out.

## Test

`fixed/accounts/removed_person_without_a_session_gets_in.py`.
