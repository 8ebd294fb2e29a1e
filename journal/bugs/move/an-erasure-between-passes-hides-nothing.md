# An erasure between two passes hid nothing

Found by the model-run test of the move.

## How it showed

Eve wrote, Bob joined, and a pass copied the room. Eve then erased her account. After the move Bob read her text.

## Cause

Who was joined at an event is known only for each commit. A commit ended before a join only if an earlier author was erased already.

## Fix

Each local join begins a commit, so a move makes more commits. The seeded test then showed that Synapse also prunes an erased user's member events in
place. The last pass now does the same.

## Test

`erasure_between_passes_hides_nothing.py`, under `tests/known_issues`. `tests/clients/test_move_series.py` compares a series of passes with a single
one.
