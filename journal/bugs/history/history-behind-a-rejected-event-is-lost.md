# History behind a rejected event was thrown away each time that it was fetched

Found by the model-run test of several servers.

## How it showed

Bob wrote "one", made an invite that the room rejected, and wrote "two". Carol could never page to "one", although her server was given it again and again.

## Cause

A page is kept only as far as cited ids lead into it, and servers leave rejected events out of pages. We did not serve one singly either.

## Fix

Where a page leads nowhere, the walk and backfill ask for the missing parents by id. `/event` gives a rejected event that has its place, by the same rules of
visibility as any other. It costs one more request for each parent that a server withholds. Backfill at first asked only once, and the model-run test of the fix
put two rejected events in a row. It now passes up to 100.

## Test

`tests/known_issues/fixed/history/history_behind_a_rejected_invite_is_never_fetched.py` and `history_behind_two_rejected_events_is_lost.py`.
