# `redact` left a user's name in their invites

Found by the model-run test of clients.

## How it showed

An abusive display name stayed in somebody else's invite of that user, and in the join's `prev_content`. Nothing was listed as staying.

## Cause

Only events that the user had sent were taken.

## Fix

Others' member events about the user are taken too, if they repeat an avatar, or a name other than the user's id. Those that no sender may redact are listed.

## Test

`redact_leaves_the_name_in_invites.py`.
