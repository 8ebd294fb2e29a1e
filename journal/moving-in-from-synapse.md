# Moving in from Synapse

## The problem

Only names and password hashes could be imported. In a trial, 8 of a user's 19 rooms came back by joining them again, and her files, sessions and
key backup were gone. A server with history must move with all of it, and may stop for a minute at most.

## Where the data goes in

Only the chosen way was built. The others were ruled out by reading our code.

| Way | Verdict |
|---|---|
| Write a backup, and restore it | The fastest, since nothing is replicated twice. But a backup is one position, so a second pass would need a second kind of writer, and the stop would last as long as the restore |
| Send the events as another server would | It reuses all that judges events. But it checks signatures by keys that may be lost, and soft-fails by today's order. Any other verdict changes who may read an event |
| **Commands to the running cluster, on Synapse's word** | Chosen. Replication, splits and the archive need nothing new, and the cluster's own rows say how far the move has come |

## What changed since the last pass

Synapse has a stream for events and one for receipts, but none for claimed one-time keys, logouts or deleted files. Triggers or logical
replication would write to its database. So events go by stream, and everything in an account is read again and compared by digest. That reading is
what the last pass mostly pays for, with the comparison of every room.

A snapshot for each pass would hold back PostgreSQL's vacuum for hours. None is needed, since Synapse stores one room's events in the order of their
numbers: a span for each room misses nothing, where one position for the server would miss a slow transaction.

## The order of history

Synapse syncs in the order of arrival and pages by depth. We have one order. By depth, `/messages` agrees event for event, and backfill needs no
gaps. The price is that a receipt for the short side of a split leaves the long side unread.

## Events in a commit

One commit for each event would keep everything exact, at two million commits. But a stay is recorded only between commits, so a user who joined and
left within one would lose the shared history before it. `rooms/batches.rs` has the four places at which a commit must end. Otherwise it holds 256 KiB.

## What the tests found

- Synapse shows a former member of a world-readable room less than it shows a stranger. We show both all of it.
- A soft-failed state event that a later event took into its state can be read here by its id. Synapse shows it only as state. In 48 random
  histories of all versions, with 2,172 events, nothing else differed.
- Our rule for an erased user needs the moment of erasure, which Synapse does not keep. Taking the move's would have uncovered their messages to
  everyone who had joined since. So such an erasure goes by Synapse's rule, of who was joined at the event.
- The first version noted a room's span although an event in it was damaged, so mending the row changed nothing.

## Any series of passes

At first a pass mostly added, and [what Synapse removed came through](bugs/move/a-failed-last-pass-keeps-what-is-revoked.md). The rule is now that any
series of passes ends as one pass into an empty cluster would.

| For | Way | Verdict |
|---|---|---|
| Links, aliases, tokens, pushers, blocks and marks | Compare digests, as for accounts | Not built. Each kind would need its own way to change a value, and a pusher would keep an old cursor |
| | **Write them in the last pass, and take all back at the start of any pass** | Chosen. It needs one removal for each kind, and no comparison |
| Rooms | Delete a room's rows and copy it anew | Not built. It would be exact. But the bodies of old commits are rebuilt from those rows, and a daily retention job would have most rooms copied while Synapse is stopped |
| | **Find what Synapse has lost, and purge it once the move is sure to end** | Chosen. It errs only towards showing less |

A seeded test changes a real Synapse at random, and compares a series with a single pass. Reading the code had missed three things that it found. Synapse prunes
an erased user's member events in place. Deleting a room deletes backed-up keys, and changes no `etag`. And a purged event can come back from another server without content.

These differences remain. A stay in history that was fetched again after a pass is not recorded, and the test allows for that. Events that are concurrent may be listed
in another order. And if the importer dies while it ends the move, and Synapse then runs again, the erasures and purges that it had made stay.

## Tokens

Synapse's access tokens name their user, so they need no table and no further read. They leave out the server's name, which a process
therefore keeps in one static value. One without a session always gets a soft logout: we cannot tell one that was logged out from one that was
left behind, and a wrong hard logout destroys keys.

A sliding sync that is refused with `M_UNKNOWN_POS` starts again, and is never told of a room that its user was kicked from meanwhile. So Synapse's
`pos` gets the reset too. Clients also keep its pagination tokens, for which each commit keeps a list of its events' numbers.

## The crowd

At first a reset had every member, as after a restore. But all of a room's members come at once, so that costs the square of their number. We
measured it on the benchmark's 20,000 rooms without their messages, with one worker, the stores and the client on four busy cores, once each.

| A lazy device gets | Devices | Took | For each |
|---|---|---|---|
| Every member | The first 5,000 | 42 s and 3.0 GiB | 8.4 ms and 628 KiB |
| **Those who changed since its token** | All 50,000 | 72 s and 1.0 GiB | 1.4 ms and 22 KiB |

The second row includes a device in fifty whose token is too old, and which gets every member. The last pass took 24 s, against 19 s.

The first idea was to find the token's commit here, and to fold our own deltas from there. That loses departures: we go by depth, so a leave that Synapse
backfilled later, or a join that a later merge undid, can lie before that commit. Synapse keeps its own list of changes to current state, under the
numbers that its tokens name. So a room with over 20 members brings the last thousand. A token can fall inside one of Synapse's transactions, whose changes
share a number, so that transaction counts as missed. The price is that we no longer mend what Synapse itself had failed to tell such a client.

## Speed

On four cores, with 500,000 events, the first pass took 51 s. No function had over 6% of the profile, and PostgreSQL had 13%. But for the last 10 s only the
largest room was left.

| Tried | First pass | |
|---|---|---|
| Begin with the rooms whose span is widest | 51 s | No gain here. Kept, since nothing else stops the largest room from beginning last |
| Longer pages for larger rooms | 46 s, with the same tail | Dropped. On busy stores a room seems to wait once for each commit, not for each page |
