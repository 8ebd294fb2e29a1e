# One refused thumbnail refused every size

Found by the model-run test of the admin API.

## How it showed

After a crop of a tall picture was refused for its memory, so was a scaled copy that needs far less.

## Cause

Refusals were remembered by file.

## Fix

They are remembered by file and size.

## Test

`one_refused_thumbnail_refuses_every_size.py`.
