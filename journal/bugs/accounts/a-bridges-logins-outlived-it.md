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

## What is left

A token from before the finalize names no bridge. Narrowing a namespace ends nothing.

## Test

`each_event_ends_the_credentials_that_the_table_says_and_no_others`.
