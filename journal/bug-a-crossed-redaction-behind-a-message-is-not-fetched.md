# A redaction that crossed our rejoin is not fetched, if a message follows it

Found by the model-run test of the fixes to federation. It is open, and is what [an earlier fix](bug-a-redaction-that-crossed-a-rejoin-was-not-synced.md) left.

## How it shows

On one side of a split, Cy redacts a message and says something else. On the other, our only member rejoins and scrolls back to the start. After the split
`/event` still gives the text, and no sync tells of the redaction or of a gap.

## Cause

Cy's server sends only its tip. That was written before our join, so its parents are left to backfill (`Branch::is_history`). It is filed in a gap that the
device has already paged through, and nothing is fetched until someone pages there anew.

## Why it is still open

No fix has been built. To walk on from every such event would bring the room's whole history as news, which that rule is there to prevent. A bounded walk
would fetch a near redaction, but as an ancestor of a listed event it would still not be synced. So both rules have to change, and every join and rejoin
runs through them. To mark the sync as limited would erase nothing by itself.

## Test

`known_issues/federation/crossed_redaction_behind_a_message_is_not_synced.py`, which is expected to fail.
