# A refused upload replaced the file's record

Found by the model-run test of accounts.

## How it showed

Of two uploads to one reserved address, the one that got 409 was listed, and counted against the quota.

## Cause

An upload is counted before it is stored, and the largest attempt stayed listed.

## Fix

Each attempt ends by listing the file that the store holds, which takes back what a larger one had added. That costs an upload in
two steps one more read and one more write. Records that are wrong already stay so.

## Test

`refused_upload_replaces_the_files_record.py`.
