# What a deactivation did depended on who asked for it

Found by the model-run tests of the admin API.

## How it showed

`accounts deactivate` left invites and knocks on other servers. A repeated `PUT /v2/users` with `deactivated` got 200 at once, and a worker that was
cut off then took a message of that user.

## Cause

Invites elsewhere were declined by the worker that had served the request, in one attempt. The command has no worker. The repeated `PUT` returned
before it sent any command.

## Fix

Every way sends just the command. The store's job wakes the errand that watches each such invite or knock, which declines it for a deactivated
account. That outlasts a crash, and also ends those that 0.4.0 left, when their errand next runs.

## Cost

Each run of that errand reads the account.

## Test

`deactivation_by_command_leaves_remote_invites.py` and `repeated_deactivation_ends_no_session.py` in `tests/known_issues`.
