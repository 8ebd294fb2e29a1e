# Another server's empty event put off the merge of a silent room

Found by [random honest use](../../playing-honest-use.md) among Halyards, in seed 40307.

## How it showed

In version 12, a closing of the room had a member out on two servers, which soft-failed her last message. On her own server that message was a tip, and kept her in. That lasted 95 s, until someone spoke.

## Cause

Her server [merges a forked room after 30 s of silence](a-silent-room-stays-forked.md), which ends such a difference. It had restarted, and another server's empty event then came between two of its checks, and counted as speech.
By the times in the traffic, the next check was due just after the test gave up. That is inferred: its jobs were not logged.

## Fix

Empty events do not end a silence. If the room is still forked after one, its sender lacked a tip of ours.

## Test

`an_empty_event_that_leaves_the_room_forked_does_not_put_off_its_merge`.
