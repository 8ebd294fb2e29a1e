# An event whose history was refused got a 200 and was dropped

Found by [random honest use](playing-honest-use.md), once in 432 rooms, at seed 379.

## How it showed

A server joined through one that we were cut off from. Its member stayed unknown here after the healing, until somebody spoke.

## Cause

The joiner's server sent us its event, and could give neither the parents nor the state before it. We took that refusal as final and
answered 200 with an error for the event, so it was never sent again.

## What is left

It is open. A 503 would hold up all else that the server has for us, for as long as it refuses. The event could be stored and tried again, as
those are that lack a key.

## Test

`known_issues/sync/event_without_history_is_dropped.py` shows it.
