# A new display name ended the refusal of a user whom nobody hears

Found by the model-run test of clients. It was a regression of [limiting that refusal to the denied joins](messages-that-nobody-hears-get-200.md).

## How it showed

A user whose messages rightly got 403 changed his name. His next message got 200, and reached nobody.

## Cause

The refusal compared the id of his current member event with the denied ones.

## Fix

It holds while his present stay has a denied join.

## Test

`messages_are_refused_only_while_every_other_server_denies_our_membership`.
