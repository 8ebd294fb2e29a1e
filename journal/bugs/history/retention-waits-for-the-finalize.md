# Retention waits for the finalize

Found by the model-run test of the fixes to clocks.

## How it showed

After an upgrade from 0.4.0, a policy purged nothing until `finalize`, and nothing said so.

## Cause

Messages now expire by running time, whose notes are format 6.

## Fix

None. The status now says that a policy waits. What expired meanwhile goes in the first round after the finalize.

| Option | Why not |
|---|---|
| Purge by the clock until then | That is the bug which deleted messages that had a year to live |
| Keep the notes in a table of format 5 | It changes what is stored while 0.4.0 may still take over |
| Count in a worker's memory | It reaches no lifetime that is longer than the worker's run |

## Test

`retention_stops_until_the_finalize.py` still shows it.
