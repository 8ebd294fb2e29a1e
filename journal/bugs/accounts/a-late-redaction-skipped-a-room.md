# A redaction at a stalled worker skipped a room

Found by the model-run test of [the fix that caused it](an-admins-request-landed-late.md). No release had it.

## How it showed

While a worker was paused, Eve joined a room and wrote there. An admin then asked that worker to redact her, and waited. The task was complete, and her message stayed.

## Cause

By reading: a request that has waited for two seconds is stamped with the worker's position from before the fence. The redaction left out each room
that the user had entered after its stamp.

## Fix

Such a room refuses the whole request as overtaken, before anything is written. While the client is surely waiting, the worker begins again with a new stamp.
Otherwise it answers 503.

## Cost

The admin must repeat such a request.

## Test

`tests/known_issues/fixed/moderation/late_redaction_skips_a_room.py`.
