# Over a slow link, no base was written or restored

Found by the model-run test of the operator's tools.

## How it showed

At 2 MB/s each restore from a bucket failed after 70 s. At 0.6 MB/s no base was ever stored, and the attempts filled the link.

## Cause

Each part had a fixed time, however its bytes flowed, and many parts shared the link.

## Fix

A read goes on while bytes arrive. The library shows nothing of a write's progress, so a write gets four times what the last large one took for each mebibyte, up to a minute.
The first gets 16 s for each. Beginning at one second wasted 70 s of the link before it had learnt.

## Test

`slow_link_never_restores.py`, with and without `--upload`.
