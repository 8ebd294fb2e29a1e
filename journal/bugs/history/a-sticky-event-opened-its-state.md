# The context of a late sticky event showed hidden state

Found by the model-run test of late history.

## How it showed

Under `joined` visibility, a later joiner asked for the `/context` of a sticky event that was listed in a gap. Its `state` had the topic and the names of that time.

## Cause

An event in a gap comes with the state of its own place in the graph, for whoever sees the event. But a sticky event is shown to members whom its time is hidden from.

## Fix

The state of a page is that of the graph only if history visibility itself shows the reader the event. Otherwise it is read as for a live event, where a hidden time stands for the
reader's next join. `/context`, lazy members and search share that code. It costs nothing.

## Test

`a_sticky_event_in_a_gap_shows_a_later_joiner_no_state_of_its_time` in `crates/halyard/tests/federation/backfill/reading.rs`.
