# An edit outlived its purged message

Found by the model-run test of clients.

## How it showed

A newcomer read a purged message's text in an edit that lay above the floor.

## Cause

A purge took only what lay below the floor.

## Fix

The author's later edits keep their place and lose their content, in the same steps and migration as [quoted
reasons](a-purged-reason-was-quoted.md). An edit that comes after the purge stays.

## Test

`a_purge_takes_quoted_reasons_and_later_edits` in `crates/store/rooms/tests/rooms/removal.rs`.
