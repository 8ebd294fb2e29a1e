# A bridge's logins outlived it

Found by a model, while writing down what ends each credential.

## How it showed

After `bridges remove`, every token that the bridge had got for a user still worked.

## Cause

Nothing said which bridge had got a token.

## Fix

The token and its hash name the bridge, and `bridges remove` goes through the accounts and expires those sessions. A login checks afterwards that its bridge is still there.

## Cost

Format 6. The command needs every partition, and is to be run again if one was down.

## Older tokens

A token from 0.4.0 or Synapse names no bridge, and at first outlived it. Every new login's token now says that no bridge got it, and an imported device's row does. A removal ends the others of all
users in the bridge's namespaces. That also logs out their owners, so beyond 100 shared accounts it stops, fails, and names `bridges end-old-logins`.

## What is left

Before the finalize no session can be expired. 0.4.0 knows only the end that makes a client drop its keys, and the token may be its owner's. Its registry also has no place for a
removed bridge's namespaces. So that takes `end-old-logins` afterwards. Narrowing a namespace ends the old tokens, and [the new](a-narrowed-bridge-kept-its-logins.md). At first it ended none, and a later removal missed them, as the
model-run test of this change found (`narrowed_bridge_keeps_old_logins.py`).

## Test

`each_event_ends_the_credentials_that_the_table_says_and_no_others` and `old_token_outlives_its_bridge.py`. `bridge_removed_before_the_finalize_keeps_its_logins.py` shows what is left.
