# A message that waited for a key is listed after its descendants

Found by the model-run test of the fixes to the graph.

## How it showed

A server's key was withheld for some seconds. Once it came, `/messages` had that server's message after its own redaction and three more
descendants, in four plays of six.

## Cause

Not traced. It is a race, and close to [an ancestor that comes late](bug-an-ancestor-comes-late.md).

## Why it is still open

No fix has been tried yet.

## Test

`known_issues/federation/waiting_message_is_listed_last.py`, which is expected to fail.
