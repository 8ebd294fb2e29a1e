# A bridge or an admin could speak as the server

Found by the model-run test of accounts.

## How it showed

A bridge whose namespace held everyone logged in as the sender of notices, and spoke in a user's notices. An admin could give that account a password, or
take over a room of notices.

## Cause

The account was protected only by having no password and no link.

## Fix

The row that says for whom an account was made already marks it. The store now refuses that account in every proof, every new password and every request of
a bridge, and a takeover does not act through it. A migration expires any session that it has.

## Test

`fixed/moderation/somebody_acts_as_the_server.py` in `tests/known_issues`.
