# Reading shards ahead

**Problem.** [A write asked no store](a-write-asks-no-store.md) only if its user synced on that worker. In `tern.toml` 70% of accounts
have no device, and they write as often as the rest, as they did in 0.1.0's runs. Real writers mostly sync, so this is harsher than
life, but it stays. On 120 machines the stores answered 11,000 queries a second beside 4,350 commits, each a lone round trip.

## A write's checks

| Option | Verdict |
|---|---|
| Keep what was read, for longer | Kept, but not enough. With 1,400,000 such writers, first uses go on for minutes after each start |
| Let the command carry the check | On paper. A session is on the user's partition and the command goes to the room's. Typing has no command |
| Signed tokens, and a list of revoked ones | On paper. The list grows for ever, and old tokens are not signed |
| Every worker holds everyone | On paper. About 60 MB for each, which follows the cluster's size |
| A stored index by shard | On paper. It adds a row to each login and join, and old data lacks it |
| **A worker reads its shards' passes and seats ahead** | Chosen |

The worker holds only what is true, so a list may be incomplete or old, and a miss is read as before. Thin records keep it true with no
body. A room's record already named each user whose membership changed. An account's now names its user twice if sessions changed;
otherwise each marker and to-device message would have dropped a pass. That is worked out from the body when the record is made, so it
covers a logout that 0.1.0 had replicated and not yet ordered. A seat has a 128-bit fingerprint, since another server picks its rooms' ids.

Whether a room has other servers is now one more entry in the roster. Deleted: the flag that came with each loaded room, its
upkeep, and the worker's `ReadServers`.

| Queries a second | Before | After |
|---|---|---|
| Scale 0.02 on one machine at half the peak, 40 to 60 s in: `LoadAccounts`, `RoomOf`, `ReadServers` | 107, 69, 28 | 2, 1, 0.1 |
| A quarter of Tern on 34 machines at half the peak, all kinds | 3,839 | 86 |

One run each, and the second row's builds differ in other changes too. At the peak its stores still answered 887 a second.

## What it costs the stores

| How a store finds a shard's rows | Verdict |
|---|---|
| A list of users, then a lookup and a scan for each | Built first. 1,830 samples of a profile for 200,000 accounts, and initial syncs on 34 machines took 46 s where they had taken 36 |
| **A list of keys, then one point read for each** | Chosen. 860 samples, in a run whose other queries took 40% longer on a busy machine |
| A copy of the rows, brought forward by later commits | On paper. Cheapest at a start, but the first ask after a quiet while scans the partition again, which is just when a worker has died |

We had guessed 30 µs an account for the first, and it was about 90.

## Cold rooms

An initial sync made seven round trips in series, and saturated the stores.

| Change | Gain |
|---|---|
| A room's timeline, state, receipts and heroes are asked for together, and a small room's members are taken from its heroes | One round trip for a small room instead of five, in a test. `ReadState` went from 30,100 to 22,800 for 16,000 devices |
| Those reads share the translation of their position into a commit | From 21% of a store's samples in cold reads to 8% |
| A full list of heroes lasts until one of them changes | No read by each worker at each join, in a test |
| A loaded unread count is kept if the room has the commits since | No `CountUnread` for a busy room that is followed already, in a test |

With the first and third of these, and the dearer way to read ahead, those initial syncs on 34 machines took 44 s instead of 46. So
round trips were the smaller part: most is the stores' own work, and above all scans, which read a block of every run of files.

**Not built.** Acknowledging to-device messages is 8% of commits, each a lone call. A worker has under one a second for a partition, so gathering
them would take seconds, during which a device that starts afresh on another worker would get them again.

Nor does a load of an account wait for others. On 120 machines a worker makes one to four a second for a partition, so a wait of 100 ms would
merge few of them.

## Hedges

In overload on 120 machines, workers hedged 1,280 times a second, and 4,150 during initial syncs. The first is the whole budget of one in ten,
mostly earned by commands. A budget now also allows only 60 in a spell, and then two a second, which leaves a failover as it was.
Stopping hedges altogether while many requests are slow was not built: writes to a leader that is cut off would have found no other.
The gain was not measured.
