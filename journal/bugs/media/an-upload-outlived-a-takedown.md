# An upload outlived a takedown

Found by the model-run test of the admin API.

## How it showed

A user sent an upload's head, was deactivated and had her files quarantined. She then sent the file, which was served.

## Cause

The account was checked only before the body was read.

## Fix

The commit that counts the upload refuses an account that is deactivated, locked or suspended.

## Test

`upload_outlives_a_takedown.py`.
