# A list of notifications took all of a node's memory

Found by the model-run test of odd and oversized input.

## How it showed

With a push rule whose tweak had 1 MB, one `GET /notifications?limit=100` took a node past 4 GiB.

## Cause

Each entry held its rule's actions as a parsed tree.

## Fix

Entries hold them as text, [of 4 KiB at most](a-large-tweak-takes-all-memory.md).

## Test

`tests/known_issues/fixed/push/large_tweak_takes_all_memory.py`. A stored rule is tried by `fixed/move/odd_json_stops_the_move.py`, and by the test
in `crates/base/rules/src/actions.rs`.
