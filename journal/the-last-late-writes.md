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

A worker now looks at the socket just before it hands a notice to the log. That leaves the notice that is already on its
way. The log's leader could refuse a notice whose sender had not seen that user's last one in the room, with the seen
position in place of the random id. It would have to say so through the relays' merged appends, so that a waiting client's
notice is tried again. That is not built.

## Counts that change unseen

A room with nothing to show was not listed, though a hidden event or receipt had changed its counts. The counts at the
token are not kept, so they cannot be compared. Listing the room for any hidden event would wake a filtered poll for all
that it had asked not to hear. So it is listed if its newest unread event is newer than the token, or if a redaction or the
user's own event or receipt was hidden. Only a room that would otherwise be left out pays for this.
