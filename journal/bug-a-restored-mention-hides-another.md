# Redacting a restored mention takes another's highlight

Found by the model-run test of the fixes to the graph.

## How it showed

A mention came without its content and was then restored. It was not counted as a highlight, but its redaction took one off.

## Cause

[Restoring an event](bug-a-relayed-event-stayed-empty.md) does not count it again, and `Counter::withdraw` judges by the restored content.

## Why it is still open

No fix has been tried yet. The change that brought it stays, since without it the message is lost.

## Test

`known_issues/sync/restored_mention_hides_another.py`, which is expected to fail.
