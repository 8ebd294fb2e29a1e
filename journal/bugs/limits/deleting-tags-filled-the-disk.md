# Deleting tags filled the disk

Found by the model-run test of the fixes to bounds.

## How it showed

An account with 1 MB of tags for a room deleted short ones, one by one. The log named it as over its quota, but its requests went on
getting 200. After 167 of them a disk of 1 GiB was full, and nobody could write.

## Cause

Every `DELETE` was free of the quota, so that an account can tidy up. But deleting a tag or a push rule stores all the others again.

## Fix

The one function that edits account data paces it by the size of what it stores, once the account is over its quota. So does
the one that edits a profile's fields.

## Test

`deleting_tags_fills_the_disk.py`.
