# The page that chooses a name logged a removed person in

Found by the model-run test of clients and connectors.

## How it showed

After her removal she sent that form again and got a new session, three times in a row.

## Cause

That page holds the provider's word and no proof. Each use made a fresh proof.

## Fix

It gives a proof as of the account's creation, which whatever ends proofs has ended too. It replaces no backing.

## Test

`fixed/accounts/name_page_logs_a_removed_person_in.py`.
