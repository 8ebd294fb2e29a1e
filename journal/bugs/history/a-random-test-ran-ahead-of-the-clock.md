# The random test of readers once found a message before its parent

Found by CI, where seed 21 of `every_kind_of_reader_ends_up_with_every_event` failed once. Its output was not kept.

## How it showed

A model-run port of the test held in 288 plays with other orders of answers, and failed in the seeds 9, 16 and 21 with a remote clock that is ahead. The test itself then did the same: with
the simulator's clock put 300 ms ahead, exactly those three seeds failed. In each, an event from before the join is withheld, is sent while its way to the join is withheld too, and is synced as news.

## Cause

The simulator dates each event at least 1 ms after the last. A dozen events in a row are so dated ahead, and a quick join is dated before some of them. Such an event looks like a message
that crossed the join, which [must be synced](../../no-news-around-a-hole.md). That this is what happened in CI is an inference, from the seed and the symptom.

## Fix

The test now joins only once the clock has passed the date of the room's last event. Its graphs, its seeds and what it excuses are unchanged.

## Test

The same.
