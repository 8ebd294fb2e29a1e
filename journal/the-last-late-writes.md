# The graph as of a position, and writes that pass through others

**Problem.** Reading the code after [stamps](late-writes.md) and [undo](taking-commits-back.md) showed four paths that
neither covered. The options were weighed on paper. Only the chosen ones were built.

## Queries of the graph

They read a replica's newest rows, so another server or the status page could see an event that had no position.

| Option | Verdict |
|---|---|
| Make every table of the graph undoable | Three more rows for each message, and their deletions |
| Refuse a query whose room has changed since its horizon | A busy room would never answer |
| Answer from the newest rows, and have the caller wait for their position | Every caller changes, and a full log stops all reads |
| **Read the head as of the horizon, and let it bound the rest** | Chosen |

Events are numbered, so a head says which of them exist. A rewritten event keeps a copy, and so does the head, except when
one tip follows another with the same state. That is every plain message, which therefore writes what it did before. A
reader takes those back by counting down until it meets an event from within its horizon.

## Memberships made with another server

The stamp is checked twice: before the signed event leaves, and in the commit. Only the commit leaves a stamp. Leaving one
at the first check was the first idea, but a client that retries a slow join would then cancel each attempt with the next.
A leave that finds nothing to leave still stamps. The join ran in a task of its own, which had lost the stamp.

What the other server was given between the two checks stays there. Sending it a leave to make up for that could itself
land over a third write.

## A registration token

A plain refund was unsafe, because requests with one token and one name share a use. Counting the sharers makes it safe:
the use returns with the last refund, and a winner, or a request in doubt, never refunds.

## Typing

The first fix had the worker look at the socket just before it handed a notice to the log. That left the notice that was
already on its way, and the one whose client gave up without closing its connection.

| Option | Verdict |
|---|---|
| Keep a stamp in the room's partition | A store's read and commit for each notice |
| Let each worker drop a late notice as it reads the feed | A worker that started later would decide otherwise, and the sender would not hear of it |
| The leader keeps the highest stamp, and drops a lower one silently | On an idle log the early and the later notice have one position. Either may come first, so the loser must be told |
| A fixed table of hashed slots in place of a map | Shorter, but a collision sends an innocent notice round again |
| **The leader refuses a notice whose sender had not seen that user's last one in the room, and says so in its answer** | Chosen |

Typing is now stamped like any write, and the stamp takes the place of the notice's random id, whose only use was to drop a
second copy. A copy has not seen itself, so the same rule drops it. The set of ids and the extra look at the socket are deleted.
A refusal travels in the answer that the ask gets anyway, so a notice that does not race costs no further packet.

A new leader knows no typists. It takes only stamps of its own era, whose senders had seen all that came before, so nothing
is replicated. The stored record has one number for both era and position, hence the mask in `Seen`.

A worker's ending of overdue typing carries the position that the worker had reached. So one of many workers' endings is
taken, as before, and none lands over a newer notice, which it could before. Another server's notice is offered again when it is
refused. It has no stamp of its own, and stays in order only because that server sends one transaction at a time.

## Counts that change unseen

A room with nothing to show was not listed, though a hidden event or receipt had changed its counts. The counts at the
token are not kept, so they cannot be compared. Listing the room for any hidden event would wake a filtered poll for all
that it had asked not to hear. So it is listed if its newest unread event is newer than the token, or if a redaction or the
user's own event or receipt was hidden. Only a room that would otherwise be left out pays for this.
