# A message that Synapse had redacted and purged was served whole

Found by the model-run test of the move.

## How it showed

A pass copied a message. It was redacted, and Synapse purged both events. Halyard served the text, and the report only counted the events.

## Cause

A pass read only events with new numbers.

## Fix

The last pass compares how many events have a place on each side, and finds those that Synapse has lost. It prunes them, and purges the timeline up to
the first that Synapse still lists. As after any purge, that history is not fetched from other servers. A room that Synapse deleted is no longer
blocked, unless Synapse blocked it. A soft-failed event that has become state can still be read by its id, by members, who also get it as state: that
was left as it is.

## Test

`redacted_and_purged_text_comes_back.py`, under `tests/known_issues`. `tests/clients/test_move_series.py` compares a series of passes with a single
one.
