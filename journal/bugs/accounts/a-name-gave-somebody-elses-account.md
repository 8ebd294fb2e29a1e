# A bridge or a directory's entry got somebody else's account by its name

Found by a model-run reading of the docs, and the model-run test of the operator's tools.

## How it showed

A bridge whose `sender_localpart` was a person's name acted as that person. A bridge registered the name of an account that a forced recovery had
given up, and read its private rooms. By reading, the guide's recipe for LDAP linked each entry to the account of its name, also one that a provider
or a bridge had made.

## Cause

`bridges add` took an existing account for the bot's. A bridge's registration had its own test of whether a name is free.

## Fix

`bridges add` needs `--take-over` if the account shows any sign of an owner. One that nobody can log in to passes, so a bridge can mostly be removed
and added again as before.

All who register go through `require_free`. A name in a bridge's exclusive namespace stays free for that bridge, which could otherwise never use a
lost puppet again.

The recipe links only accounts that Synapse had with no password, provider or bridge.

## Test

`a_bridge_gets_somebodys_account_only_if_the_operator_says_so` in `crates/halyard/tests/operations/accounts/credentials.rs`, and
`lost_name_is_taken_by_a_bridge.py` in `tests/known_issues`. `test_a_move_from_synapse_keeps_links_and_refresh_tokens` runs the recipe's query.
