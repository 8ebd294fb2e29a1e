# Changes other than state, between any two tokens

State was exact for every pair of tokens, because a property test said so. Device lists, invites, tags, redactions and
typing had only stories, each with one change between two syncs. Checks with real clients then found eight ways to lose
a change. Each needed two things to happen while a device slept: a leave and a return, two invites, a new key and a
leave.

So we wrote a second property test, `crates/sync/worker/tests/sync/model.rs`. It keeps the truth from the acts alone, and
a device that merges what it is told and fetches keys only when told to. It failed on the old code, as did eleven new
stories. The choices below were made on paper and held to that test. None was timed by itself.

## Device lists

The old test asked only that `changed` hold the newcomers and `left` the leavers. It had no changes of keys, and
encryption never came or went. The rule now is that **a room lists in `changed` only users who are in it at the new token,
and all of them if it may have missed a change**. It may have while the reader was out, or while it was unencrypted.

- Listing everyone only when the reader was the server's last member would be cheaper. A worker cannot tell that from the
  reader's memberships, and a return is rare.
- The old code left a departed user in `changed` if another room still held them. When they left that one too, `changed`
  won over `left`.
- A step worked out arrivals and departures only in an encrypted room. That loses someone who leaves room A while in B,
  and leaves B just before B turns encryption on: A defers to B, and B never saw them go. Steps now always have both
  lists. It costs one list of user ids for each commit of members, shared by every reader.

Still open: a signature on another user's master key is announced in one shared room. If either user leaves that room
before the signer's other device syncs, that device is not told.

## Invites

A user's standing recorded only changes of membership, so a second invite moved nothing. Now every invite and knock is a
change. Our first plan stopped there, but the mirror image loses an invite too: a friend's, followed by an ignored
user's. And a kick followed by an ignored user's invite left the room in `join` for good. One rule covers all three:
**an ignored user's invite has not happened**, and the answer looks at what came before it. Each invite costs a read, so
the search stops after 16 and goes on from the last change that was no invite.

## Redacted state

| Option | Why not, or why |
|---|---|
| Never cut a redaction out of a timeline | Breaks `limit` and filters, and still misses a redaction that came before its target |
| A table of redactions, read with the deltas | A second range read, and a second path through every cache |
| **A delta whose old and new event are the same** | Chosen. Folds, caches, bodies and old tokens carry it unchanged, and the stored type stays as it is |

Redactions that version 0.1.0 stored have no such delta.

## Typing

No store keeps typing, so a worker that starts cannot know what ended before it did.

| Option | Why not, or why |
|---|---|
| Send an empty list for every room when the token is older than the worker | After a restart, every device gets all its rooms at once |
| Replay the log's last two minutes, or ask another worker | Misses a device that slept for longer, and `serve` has no other worker |
| A Bloom filter of rooms in the token | Bits cannot be cleared, so a busy account comes to match all its rooms |
| **The hints of the rooms in which the device shows typing, in the token** | Chosen. Any worker ends exactly those in which it knows of nobody |

The hints go between the fixed fields and the checksum. A token with none is byte for byte what it was, so the format
stays 1. This replaced each worker's cache of the last stop in 100,000 rooms, which also lost an ending whenever it
evicted one. A notice that starts and stops between two syncs now sends nothing. A token lists at most 64 rooms,
which makes 397 characters.

### More than 64 rooms

At first further notices were withheld. That was a wrong answer: the simulator's Fresh check failed for accounts in 3,000
rooms with 50 notices a second.

| Option | Why not, or why |
|---|---|
| A longer list | Tokens travel in URLs, and any length is a limit again |
| A bare mark, "more than these" | A worker that started after a notice, but followed the room before the token, sees no change and never ends it |
| A mark that names the worker that gave it | A device that alternates between two workers gets all its rooms on every poll |
| **A mark with the position before the oldest notice shown** | Chosen. The token has 68 characters |

Only the last was built. Each followed room remembers when its list last changed, which starts as the position at which the
worker began to follow it. For a marked token the worker looks at every room of the user's, and ends typing in those without
typists that changed after the token. If it started after the mark's position, it ends it in all those without typists. Its
own token is past both, so this happens once. When at most 64 rooms have typists, the token lists them again. The mark has
nine bytes, which no list of hints has, so the format stays 1.

A wrong guess: that the first marked token could take the position at which its worker started. Any younger worker then
sent every room, 15 lists in place of 7 in the test. The position now always comes from the notices.

A notice that has run out has no position until the log records its end, so a marked token cannot say whether its device was
told. Sending it each time would make the poll spin. It waits for the record, which a worker offers within 500 ms, or for
the list to fit again.

A marked device is taken to show every list, so a change of ignored users must send them again. That rule holds for all
devices: before it, ignoring one of a room's two typists sent nothing.

## State at the timeline's start

The old dialect was given current values in `state`, so a client showed a message under a name that its sender took
later. For a key that the timeline leads to its current value, `state` now has the value before the timeline's first
event. It comes from the deltas, and not from the event that `replaces_state` names, which differs after a fork or under a
filter. A first event that replaces nothing, such as a first join, needs no read.

## `prev_sender` without a new field

Stored events have no room for another field. Their last one was an optional stripped state, which `postcard` writes
exactly as it would an enum of two variants. It is now that enum with a third variant, since an event that has stripped
state needs no `prev_sender`. Events that version 0.1.0 stored have none.
