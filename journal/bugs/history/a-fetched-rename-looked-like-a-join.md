# A fetched rename looked like a join

Found by the model-run test of other servers' bug reports.

## How it showed

A member event in fetched history had no `prev_content`, if it had first come in a join's state.

## Cause

The stored copy won when the event was listed.

## Fix

It takes what it replaced from the fetched copy. Events that 0.4.0 has already listed stay as they are.

## Test

`fetched_rename_looks_like_a_join.py`.
