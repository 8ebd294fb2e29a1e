# A large tweak took all of a node's memory

Found by the model-run test of odd and oversized input.

## How it showed

With a push rule whose tweak had 1 MB, 20 pushers and 16 messages took a node past 4 GiB, and again after each restart.

## Cause

Each notification of each pusher held the tweaks as a parsed tree, of 90 times their size. Each pusher also parsed the whole rules for itself.

## Fix

Rules are read piece by piece, a user's pushers share one copy, and a notification shares its rule's actions as text. A new rule's actions may take 4
KiB, which is all that Apple and Google take for a notification, and more gets 413. A stored rule with more still notifies and highlights, without
the tweaks that do not fit. A node that 0.6.0 had stopped in this way started on its data, sent all 320 pushes and peaked at 270 MiB. [Stored JSON
stays text](../../stored-json-stays-text.md).

## Test

`tests/known_issues/fixed/push/large_tweak_takes_all_memory.py`. A stored rule is tried by `fixed/move/odd_json_stops_the_move.py`, and by the test
in `crates/base/rules/src/actions.rs`.
