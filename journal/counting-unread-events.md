# Counting unread events without a row for each member

**Replaced** by [Push rules on sets of events](push-rules-on-sets-of-events.md).

## The problem

A member's counts were the room's tally less the tally at their mark. That costs one subtraction, and is right only if
every event is worth the same to everyone for ever. Five cases broke it, each seen on a running server, as
(notifications, highlights):

| Case | Got | Right |
|---|---|---|
| An ignored user's message and mention | (2, 1) | (0, 0) |
| An edit that adds a mention | (0, 0) | (1, 1) |
| A `main` receipt, with a mention unread in a thread | (0, 0) | (1, 1) |
| Five redacted messages | (5, 0) | (0, 0) |
| A room is muted: a syncing device, and a new one | (3, 0) and (0, 0) | The same for both |

The fix could not cost more in a larger room, nor add to a plain message, nor change the bytes of any stored type.

## Options

These were weighed on paper, by counting rows and reads. None was timed.

| Option | Why not |
|---|---|
| A row for each member and event | 80,000 rows for one message of the largest room |
| Workers keep the subtraction, and ask the store again after anything unusual | One redaction or thread reply is then a query for every connected member |
| A running tally for each thread and each sender | A plain message writes one more row. A redaction still lowers the tally at every later mark |
| One table of every event that is not plain, mentions included | Its scan needs a bound, and a mention beyond the bound would be lost. Mentions kept their rows by member |
| Workers update every follower when a commit arrives | It adds work for devices that are not polling, and an answer's counts could run ahead of its token |
| Workers fold from the room's recent commits | A redaction drops those, so every member would ask the store just when it matters |

## What is built

The subtraction stays, and three things correct it.

- **Exceptions**, one row for the whole room: a thread reply, an event that notifies only whom it names, or a redaction.
  An edit with a mention takes a number in the tally like a message, and is an exception for everyone else. One row per
  room holds the newest exception's number, so a member who has read past it pays a point read and no scan.
- **Marks for threads.** An unthreaded receipt writes one only if the room has a reply that it newly covers.
- **The ignore list**, which the worker sends with its query. No row names a plain message's sender, so the store reads the
  unread events, and only if an ignored user was ever in the room or few are unread.

A commit's body says which alerts it raises or withdraws, in a new last variant of its encoding. A plain message has none
and keeps its bytes. A worker carries each follower's counts forward from these when it next answers them. It asks the
store only when that member reads part of a mixed backlog, joins, or changes their ignore list.

Each scan stops after 5,000 rows, and 100 threads are listed, because anyone in a room can invent thread roots.

Mutes and the ignore list apply to all that is unread. Judging each event by the rules of its time would need every
account's history of rules on the room's partition. A change of either now lists the rooms that it may affect.

## What went wrong

- Rows of mentions were deleted when read or redacted. A replica ahead of the horizon would then leave one out, and the
  worker would subtract it a second time on reaching the redaction. They are now never deleted.
- The model test failed on its 60th history: an edit in the same commit as the reply that it edits landed in the main
  timeline, because a commit's events are stored only after all are counted.

## Checks

`unread_model` plays 200 seeded histories against a model that keeps each member's list of unread events. It compares the
store's counts at each of the last six positions, and counts carried from every earlier position. It also holds that a lone
event or a redaction never sends a worker to the store.

A folder written by 0.1.0, with mentions, an `@room`, a reply and an edit unread, gave (5, 4) before and after the upgrade.
Redactions, a receipt and an ignore then each lowered it rightly. Its old replies count in the main timeline.
