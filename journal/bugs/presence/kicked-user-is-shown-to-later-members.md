# A kicked user's status message was shown to later members

Found by the model-run tests of presence, of the clients' record and of limits.

## How it showed

A user was kicked while a sync node died or restarted, while another of her rooms was on a dead partition, or after 20,000 memberships had
changed at once. Whoever joined later was sent her status message, although `GET /presence` refused them.

## Cause

Her entry in the table listed her rooms, and that list decided who saw her. It was rewritten only if one particular node saw the record, and
then could read all her rooms, through a queue of 400 users a second.

## Fix

The table no longer says who may see a user. Each answer works that out from the rooms' members at its own position.
[The design](../../presence-from-memberships.md) has the options and the cost.

## Test

`tests/known_issues/fixed/presence/kicked_user_is_shown_to_later_members.py`. The model in `crates/sync/presence/src/tests/model.rs` checks
every answer for it.
