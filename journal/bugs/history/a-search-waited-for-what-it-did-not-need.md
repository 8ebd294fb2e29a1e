# A search waited for what it did not need

Found by the model-run test of search and presence.

## How it showed

A search with context waited 30 s for a hung server. A user who had only declined an invite on a dead partition could not search at all.

## Cause

Context was read as for `/context`, which fills holes. Every room of the user's was searched, although nothing is found in one that they never joined.

## Fix

A result's context ends before a hole, with a token that leads on. Rooms that were never joined are left out.

## Cost

A result next to unfetched history has less context.

## Test

`search_waits_for_a_hung_server.py` and `search_needs_a_partition_with_nothing_to_search.py` in `tests/known_issues/fixed/history`.
