# A silenced event counted as unread

Found by the model-run test of connectors.

## How it showed

In a room that notifies of everything, answers to polls counted as unread although a higher rule silenced them. They were not pushed.

## Cause

Rules that silence were tried only on events that have an alert by default. These events got theirs from the lower rule.

## Fix

Once any watch has given an event an alert, the silencing ones are tried too.

## Cost

A second search of the room's watches, for such events alone. Those that 0.6.0 counted stay unread until they are read.

## Test

`fixed/sync/silenced_event_counts_as_unread.py`.
