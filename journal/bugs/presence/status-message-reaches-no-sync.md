# A stored status message reached no sync

Found by the model-run tests of presence, of the clients' record and of users' reports.

## How it showed

Syncs kept the old message if the node that took the new one died within 250 ms, or if it was written as account data. After a restart of all
sync nodes, or a week of absence, an offline user's message was missing. `GET /presence` was right each time.

## Cause

Syncs showed the table's copy, which only the node that took the `PUT` brought up to date.

## Fix

A node that shows a user reads the account's row itself. The commit that writes the row says so in its record, and each such node then reads it
again. So does a node that has missed records. That costs one batched read for each absent member whom a node begins to show.

## Test

`status_message_dies_with_the_node_that_took_it.py`, `message_set_as_account_data_reaches_no_sync.py` and
`restart_wipes_an_absent_users_status.py` in `tests/known_issues/fixed/presence`.
