# A message is never shown if its sender's leave came first, across a gap

Found by the model-run test of the fixes to federation.

## How it showed

During a split Cy spoke and left. A third server brought us the leave, with a gap before it. Her message came later and got a 200, but no
member could page to it.

## Cause

By the code, it is soft-failed, since its sender has left. A late message is spared only if it precedes our own join. Once held it closes the gap,
so backfill never asks for it.

## Why it is still open

No fix has been tried yet. That a shown event descends from it should spare it too.

## Test

`known_issues/federation/message_behind_a_leave_is_never_shown.py`, which is expected to fail.
