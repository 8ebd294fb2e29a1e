# The mark of a join under way depends on two workers' clocks

Found by the model-run test of recorded requests.

## How it showed

A worker whose clock was an hour behind joined a room. A member's join came to another worker meanwhile, got 200, and was lost. A worker whose clock was an
hour ahead died during a join, and that room's transactions got 503 until the hour had passed, which held up all that their server sent.

## Cause

The mark holds the joining worker's time, and whoever gets a transaction compares it with its own. A lapsed mark is heeded for ten minutes.

## Why it is open

Heeding it for longer only moves the limit, and the same lapse lets a dead worker's join be undone, which would then wait as long. The store's clock is
no better, since any replica may answer the read. A mark without a time has to be ended by someone who knows that its worker is gone, which changes the
stored row after this release's format was fixed. That has not been tried.

## Tests

`known_issues/sync/slow_clock_drops_event_during_a_join.py` and `fast_clock_shuts_out_a_server.py` beside it.
