# Past 128 stays in a room, a user lost the history of the middle ones

Found by a model-run reading of the manual, which admitted it.

## How it showed

A user joined and left 200 times a room that shows history only to those who are joined. Messages from the middle stays were missing from their pages, and got 404.

## Cause

The list of a user's changes of membership [is thinned](../../bounding-one-account.md#thinning-memberships), since each of their loads reads it, and visibility was judged from that list alone.

## Fix

The room's state still has every change. A page or a single event now asks it wherever the list may have been thinned. That costs a read for each event, so such a page ends after 200.

Past state, lists of threads and bundles ask it too. A sync across such a stay is `limited`, so its client pages.

## Test

`tests/known_issues/fixed/history/middle_stays_lose_their_history.py`. `middle_stay_loses_its_threads.py`, beside it, covers the others.
