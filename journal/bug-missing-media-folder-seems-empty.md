# A missing media folder seemed empty

Found by a model-run test.

## How it showed

With the folder gone from under a running node, downloads got 404, and uploads were acknowledged into a new folder in its place.

## Cause

A missing folder gives the same error as a missing file, and a write creates all the folders above its file.

## Fix

The folder is looked for before each write, and before a file is called absent. Without it the answer is 503. A node that starts still
creates it, and an empty mount point cannot be told from a new folder.

## Test

`a_folder_that_is_missing_fails_until_it_is_back` in `crates/api/media/src/shelf.rs`.
