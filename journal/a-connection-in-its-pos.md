# A sliding sync connection lives in its `pos`

## The problem

Element X speaks only sliding sync. There a server must know, for each room, up to which position the client has been sent
it. Synapse keeps that in its database, and writes for each answer that changes it. For us that would be a replicated write
on the path of a delivery. Keeping it in a worker's memory would turn each failover into `M_UNKNOWN_POS`, after which
matrix-sdk lists every room again and queries every user's keys.

## Options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| List the rooms in `pos` | About 10 bytes a room is 200 KB for 20,000 rooms |
| Send every changed room whatever the range, so that one position serves all | An app that opens after a week would get the whole week before its first screen |
| Send a room whole whenever in doubt | It is `limited`, so matrix-sdk fetches the members and rotates the room key. Fine as a last resort, but a client with a fixed range would meet it constantly |
| **Windows**: a position, and a cutoff for the rooms' last activity | Chosen. Reads are as of a position, so any worker redraws an old window. Forgetting one only sends a room from further back |

With windows, a room's entry is `/sync`'s own `room_update`, asked with that room's base in place of the token. It needed
one new thing: a read of whole state that has tombstones, because clients keep their store when a connection starts again.
Parking, catching up, the fence and acknowledging to-device messages are `/sync`'s too.

## What followed from it

**Activity must be the same on every worker.** The worker's own "changed" position looked usable, and is not: receipts,
typing and colliding hints raise it, and differently on each worker. A window redrawn from it could claim a room that was never
sent, and a delta for an unknown room makes matrix-sdk send plaintext. A table of last activity would be one more row in
every commit. Reading it while loading would add two range scans for each room to every cold `/sync`. So that position serves
as an upper bound, and the exact one is read only for rooms whose bound puts them in the range. A test holds the first 5
rooms of 200 to under 60 reads.

**The count is in `pos` too.** It moves by the changed rooms alone. So a connection whose window holds everything, which is
Element X's steady state, never looks at the whole account.

**A departure is sent whatever the range.** No later window holds a room that the user left, so it would otherwise be lost.
The price is that a connection may hear of leaving a room that it was never sent. Kicked and banned rooms are in no list,
which the proposal would have them in: telling a kick from a leave takes a read for each such room, just to give the count.

**`m.direct` has no past.** A list filtered by it mixes the set into its fingerprint, and starts again when that changes.

**Bodies are parsed once.** Clients repeat up to 20 KB in every request, so parsed bodies are shared by their hash, and the
request bypasses `hyper` as `/sync` does. A review found that a body of short patterns grows about eightfold when parsed, and a parked
poll holds it. The parsed form is now limited to 64 KiB.

## Measured

`bench/sliding.py`, release builds, on a 32-core machine with a load of 50 to 70. The three kinds of poll ran at the same
time, on three servers.

| Run | `/sync`, µs a delivery | Sliding | With the second connection |
|---|---|---|---|
| 1 | 59.2 | 76.3 (1.29×) | 81.2 (1.37×) |
| 2 | 61.0 | 74.2 (1.22×) | 78.1 (1.28×) |
| 3 | 55.5 | 66.3 (1.19×) | 82.3 (1.48×) |

A parked poll took 2.6 to 2.9 KB in `/sync` and 2.4 to 2.9 KB in sliding sync. The first tries gave negative sizes, because
the allocator was still giving back what hashing passwords had taken.

The first 20 rooms of 20,000 took 6 to 7 ms warm (medians; the worst of 100 was 21.8 ms). After a restart of the whole server they
took 94, 107, 252, 256 and 290 ms, so three of five missed the goal of 200 ms. In a profile of an earlier build, the stores'
reading of memberships was 0.9 s of CPU over 16 partitions, almost half of it the kernel clearing fresh pages, and it got
three or four cores. The worker's part was about 50 ms.

A later build on a quiet machine took 102 to 114 ms in five restarts, so the misses were the machine's. Clearing huge pages was again half
of a profile, and we guessed that doing without them would help. With `MIMALLOC_ALLOW_THP=0`, in turn, it took 137 to 157 ms.

On that machine, with six servers at once, a delivery took 60, 62 and 72 µs in `/sync` and 81, 94 and 94 in sliding sync. The medians'
ratio is 1.52, against a goal of 1.5. The same build on a busy machine, with 1,000 polls and one server at a time, gave 52, 67 and 55
against 74, 62 and 66. In a profile the difference has no one owner: allocation and hashing the request's body are a tenth of it each.

Synapse took 81 to 105 ms warm and 499 ms after a restart, for an account of 1,000 rooms, where Halyard took 2 ms and 20 to
28 ms. It made about four rooms a second, so the account of 20,000 was not built there.
With 40 users in one room, a delivery took it 15 ms of CPU in `/sync`, 12 ms in sliding sync and 16 ms with the second
connection, as one process and without its PostgreSQL.

## What the tests found

The property test passed at once, and then for 4,000 cases, so four faults were planted to see whether it could fail. It
caught three within a second: a stale activity, a subscription that wrongly stands in for a list, and old windows moved
forward. It missed the fourth, a short room that is sent whole without the members deleted since. That has a test of its own.

The fault check and the simulator reshape each response into `/sync`'s, so their judges needed almost no change. Reading them
showed that a whole room with only its timeline's receipts, as Synapse sends it, would break Exact. All are sent now, up to 500.

matrix-sdk carried on through a killed worker, until one run in which its `/keys/query` went down a dead connection. It does
not repeat that request, and failed the send. HAProxy now repeats it.
