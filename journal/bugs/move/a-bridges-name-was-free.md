# After a move, anyone could register the name of a bridge's own user

Suspected by the model-run test of the move, and then shown with Synapse.

## How it showed

A bridge's bot had been invited to a private room, and had joined none. After the last pass and before `bridges add`, a stranger registered its name and
joined that room. A bot that had ever joined a room was safe, by the rule for lost names.

## Cause

Synapse knows that user from the registration file, and need not have an account for it. The move read only the accounts.

## Fix

Each pass reads `sender_localpart` from the files in `app_service_config_files`, and gives that user an account without a password. The report names a
file that it cannot read. After a move that 0.4.0 ended, `bridges add` refuses a name that somebody has taken.

## Test

`moved_bridges_name_is_free.py`.
