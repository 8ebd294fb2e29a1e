# A message that was fetched without its content stays empty if its sender has left

Found by the model-run test of the fixes to federation. It is open.

## How it shows

A room's history is visible from the invite on. Bob is invited, and Amy speaks and leaves. A user of a third server joins and pages back,
so that server holds her message pruned. Bob joins and pages back. He may read the message, and Amy's server has it, but he gets it empty
for good. No fault is needed.

## Cause

Backfill takes the page of the first server in its order that answers. The id of a room of version 12 names no maker to put first, and in
other versions the maker may be down. A pruned message is [asked of its author](bug-a-message-that-crossed-a-leave-was-hidden.md) only if its
sender has been joined ever since, and past state is never restored.

## What was tried

Asking every author was built, and taken back: a server that had been banned before a redaction gave the redacted text.
[Holding a pruned page back](bug-a-slow-founder-left-history-empty.md) for the servers ahead of it does not help, since here none is ahead.

Not tried: asking an author's server that has had some member in the room ever since. That needs the history of all its users' memberships.

## Test

`known_issues/federation/leavers_message_stays_empty.py`, which is expected to fail.
