# Presence from memberships

## The problem

[The first design](presence.md) stored each user's rooms with their entry, and corrected that list, their message and every device's screen by
events. Each event had to be seen by one node at one moment. Some twenty scripts showed what happens when it is not: a kicked user's message shown
to later members, an acknowledged message that no sync brings, and people online for good.

## Who may see a user

Only the chosen options were built. The others were judged on paper.

| Option | Why not |
|---|---|
| Store the position at which the rooms were read, and reread old entries in a sweep | It shortens the leak, and does not end it. A dead partition still blocks the read |
| Keep the lists as hints, and check each against the room before sending | That ends the leak, but a list that lacks a room still hides its user for good |
| Feed each room's roster from a hook in the worker's cache | It is one more thing that must be told of every change, and a roster can then be ahead of the answer that uses it |
| **Rolls that are filed by position, and pulled by the answer that needs them** | |

A *roll* is a small room's joined members, with the range of positions at which it holds. The first is read from the store. Later ones follow from
the commits that the worker keeps for sync, or are read again if those are gone. A user's *picture* at a position is the rolls of the rooms to which
they are joined there. Nothing is ever invalidated, so nothing can be missed.

The token's mark holds the position at which the device's picture is true. An answer compares the picture there with the one at its own position.
Leavers, newcomers, forks, the user's own leaves and a room that crosses 300 members are all that one difference. An answer that tells nothing of
presence, because of a filter or a read that is under way, leaves the mark as it is.

It needs no new query. So it works before the finalize, and on the stores of the last release.

## The status message

| Option | Why not |
|---|---|
| The shard's owner audits the table's copy | One node and one moment again. Its write also races with the holder's, so a message can go back |
| Gossip it with the position of its row | A new message between nodes, so nothing would be mended before the finalize |
| Follow the accounts of all members | Their to-device messages and markers are thousands of commits a second, which every node would fetch |
| **Each node reads the row of whom it shows, and again when a record says that it has changed** | |

The record names the account data's type beside the user, as it does a bridge. Older nodes take that for a user whom they do not have.

At first every member's row was read. While 50,000 devices made their first syncs on cold nodes, that was 11,700 reads a second, and users were
loaded at half the rate that they were without presence. We tried to spare the first read for a user who has a holder, and to show the table's copy.
That copy lags, so a first sync just after a change showed the older message, and a test caught it. It was taken out. One query for many users would be the next step.

## A token that cannot be continued

A mark of another table, of before the oldest user who was forgotten, or of another ignore list or filter, records a *debt*. It is paid with the
whole picture, including "offline" for every member of whom nothing is known, once the table is 30 s old. Such members have made-up stamps from
their ids, below all real ones, so the same cursor pages through both kinds at any node.

A device that changes nodes is continued with 5 s of slack, as before. That is not exact: its last node may have shown a change and died before
passing it on. A digest of the picture in the mark cannot tell, since any news in those 5 s changes it too. Showing only what has been passed on
would add a delay and still fail when two nodes die. So a move is a debt too, paid after 10 to 20 s, when the takeover's rush is over. A device that
moves all the time is paid four times, and then once in five minutes.

Those whom a device no longer sees are not paged. A page could end at a position, but somebody who is seen through another room at just that
position and leaves it before the next page would be missed. They are at most the members of the rooms that the same answer lists.

## The table itself

The first twelve seeds of the model passed, and so the table was taken for sound. Of 160, eleven left two nodes with different tables for good. A node
that turns to another parent goes back only 5 s from the time up to which it believes itself complete, and a node that has been the top of the tree
believes that of any time. So, by reading, a top that resumes from a pause never gets what happened meanwhile.

Keeping that time honest would need reigns, and a digest of the table would need a new message. Exchanging whole tables before any news would stall
a parent that has just gained twenty children. So each new pair resumes as before, and also goes through both tables once, at 64 KiB in each tick. By
calculation that takes 20 s for 50,000 users, and four minutes for all of Tern's.

With that, two of 120 further seeds still differed. They fit a node that is paused for longer than entries are kept, and resumes an old edge. An
edge that has been idle for ten minutes is now gone through again, and both pass.

## Measured

A twelfth of `tern-presence.toml` and of `tern-lived-in.toml` on one world, with one binary at optimization level 1.
Each figure is a single run on a machine that was full of builds.

| Cores in all; on workers; on simulators | Off | On |
|---|---|---|
| First pair: 0.3 of the peak for 20 s | 4.39; 1.98; 1.23 | 4.89; 2.42; 1.34 |
| Then half the peak for 30 s | 3.98; 2.15; 1.55 | 4.86; 2.80; 1.71 |
| Second pair: half the peak for 20 s | 3.79; 2.03; 1.53 | 4.43; 2.44; 1.70 |
| Then for 25 s more | 4.20; 2.10; 1.54 | 4.71; 2.54; 1.65 |
| Then the peak for 30 s | 4.47; 2.57; 2.25 | 5.58; 3.32; 2.60 |

That is 11 to 25% more. The stores, which do next to nothing for presence by then, took 2 to 21% more, so part of it is the machine. But workers took a
fifth more or above in every phase, and the tenth is not shown. No profile was taken. A change was shown within 3.1 to 4.0 s at p99. At the peak the
slowest took 6.4 s, and the judge's rule on promptness broke six times. The run without presence had a delivery of 3.7 s too, but kept that rule.

The first design's plays each had 37 users who were shown offline, which was never traced. These two had 41 and 70. A probe that logged each
departure of a user who was not offline had just 41 and 70 lines. So they are users who ceased to share a room, as the workload's forks make them, and
the answers are right.

## What it meets

| It meets | What it does |
|---|---|
| Forks | Rolls follow the same deltas as sync, and a deleted key is a leave |
| Readers | The user's memberships and the rooms' commits are the worker's own. An answer uses the rolls of exactly its position |
| Removal | A deactivated user leaves their rooms, and their message goes with the last roll that lists them. A purge keeps the room's past members, so they are called offline too |
| Credentials | As before: a logout ends the poll |
| Retries | A repeated token gives the same difference again |
| Failures | Rolls are filed under serials that end when the worker misses a record or the log loses one. A room that cannot be read holds up a device's other rooms for 5 s. They then go on, with the mark's position held back and a debt |
| Rehearsals | EDUs still go through the sender |
| Size | A roll has 300 members at most, and lives while somebody views its room, or 30 s. That is less than the worker keeps for a followed room anyway |
| Upgrades | The messages between nodes and the mark's 26 bytes are unchanged. Until the finalize, entries still list rooms for the older nodes, which keep their faults |
| Moves | Nothing is imported |

`crates/sync/presence/src/tests/model.rs` plays random lives from a seed, with deaths, pauses, cuts, restarts of everything, dead partitions, weeks of
sleep, merges, filters and ignoring. It checks each answer for strangers, and each screen 40 s after the last fault.
