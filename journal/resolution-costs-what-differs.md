# Resolution costs what differs

## The problem

Current state is the resolution over all tips, and we never drop a tip. In a first trial, ruma's full call took 242 ms
for two tips that differ in one key in a room of 80,000 members, and 14 s and 8.5 GB for 500 tips. Building the auth
chains added up to 41 s. We wanted a message on 500 tips to cost at most 10 ms more than on one, and a state event 50 ms.

Three things grow with the room: the states, their auth chains, and the maps that ruma is handed.

## States

| Option | Verdict |
|---|---|
| Chains of deltas with a full snapshot now and then | On paper. A lookup walks the chain, a snapshot of 80,000 rows stalls the room, and two states can be compared only through a common base. |
| `imbl` maps in memory, and another form on disk | On paper. Sharing is lost when a new leader loads them, just when 500 tips must be compared. |
| A content-addressed hash trie | On paper. Equal states get equal names, but 16-byte pointers make a state event write about 1 KB. |
| A radix trie over small numbers | Built. |

A room numbers its state keys and its events, so a state is a map from one `u32` to another. The trie is 16 wide and 7
deep, and has the same form in memory and on disk. All the branches that a commit makes go into pages of 32, so a state
event adds one row, not seven. A fixed height wastes a few nearly empty branches in small rooms and saves all the code
for comparing tries of different heights. One walk compares any number of tips, skipping every branch that they share.

The price is that two equal states may have different roots. That costs one comparison, which finds nothing.

## Auth chains

Resolution needs the events that are in some tips' auth chains but not all. The hard part is asking whether an event is
in the chain of the *unconflicted* state, which is nearly the whole room.

| Option | Verdict |
|---|---|
| A chain cover index, as in Synapse | On paper. Each member is a chain, so a state still has 80,000 of them to visit. |
| An index of who cites whom, searched forwards | On paper. Three more rows for each state event, and resolving an old fork would search all that came later. |
| A chain stored with every state | On paper. The difference falls out of a trie comparison, but each state event rewrites four more paths. |
| Reference counts for one state | Built. |

An event's count is one if the state holds it, plus one for each event in the chain that cites it. We store the counts
of one state. Releasing the conflicted events from them, in memory, leaves the unconflicted state's chain. In an
unforked room the counts catch up once in 256 events, so ordinary traffic pays almost nothing.

**A state's chain includes the state's own events.** The spec's wording suggests that it does not, and the two readings
differed in 0.7% of random merges. We read Synapse 1.167.1: both its in-memory path (`state/v2.py`) and its chain index
(`event_federation.py`) count the events themselves. Agreeing with the network matters more than the wording.

## The call

We work out the full conflicted set ourselves and give ruma two tiny maps and two chains whose difference is exactly
that set. The earlier measurements had this collapsed call at 4.3 ms for 500 tips, and plain reduced maps at 53 ms, so
only the collapsed one was built. It leans on how ruma combines its inputs, which is why the differential test exists.

## Wrong guesses

- *Skipping resolution when the tips' states are unchanged is enough for messages.* It is for remote ones. A local
  message merges 20 tips, so the states do change, and it took **11.3 ms**. Two thirds of that was ruma, settling the same
  conflict as before. The head now keeps a hash of what the resolver was last given, and the message takes **2.9 ms**.
  When merging does change the conflict, as with 500 rival topics, a message costs what a state event does.
- *Finding events by id is free.* It was a fifth of a resolution. Building one table of the conflict's events first took
  a state event on 500 tips from 10.0 ms to 7.5 ms.
- *24 MiB of cache fits 5,000 tips.* It overflowed, and a local message took 103 ms. With 48 MiB it takes 40 ms.
- *The counts may stay wherever a resolution left them.* After a 20,000-member merge, some later message would have moved
  them back on an async thread. The command that ends the fork now does it, in about 60 ms.

## Figures

`cargo bench -p halyard-rooms`: whole commands on one core of a busy shared AMD EPYC, with rows in memory, no Raft and no
signature checks. The room has 80,000 members, and each tip has a different member's leave. Medians, for room version
11, with 12 in brackets. Other runs under load were up to four times slower.

| | 1 tip | 500 tips | 5,000 tips |
|---|---|---|---|
| Remote message | 0.04 ms (0.04) | 0.15 ms (0.14) | 2.4 ms (2.2) |
| Local message | 0.06 ms (0.06) | 2.9 ms (2.8) | 40 ms (39) |
| Remote state event | 0.07 ms (0.07) | 7.5 ms (6.0) | 114 ms (102) |
| Local state event | 0.09 ms (0.06) | 8.5 ms (7.4) | 118 ms (104) |
| All the tips arriving in one commit | 0.3 ms (0.3) | 57 ms (50) | 459 ms (420) |

| One commit, one run | Version 11 | Version 12 |
|---|---|---|
| A side branch of 20,000 leaves | 1.98 s | 1.58 s |
| One event that deletes 20,000 joins | 0.37 s | 0.34 s |

A local 700-byte message in a small room takes 44 µs, of which about 40% is the signature. So 20,000 a second need less
than one core here, and we left the hashing and signing to ruma's ordinary functions.

## How we know that it is right

The differential test plays random histories one event at a time. After each it compares the verdict, the state before
the event, the tips and current state with ruma's full call on whole states. 3,000 histories in versions 10 to 12 gave
164,004 checks with several tips, 17,782 rejections and 21,853 soft failures, and no disagreement. They hold no
third-party invites or restricted joins.

We broke the shortcut in five ways to see whether the 45 histories of an ordinary test run would notice.

| Fault | First failing seed |
|---|---|
| No auth difference | 0 |
| Events that every tip reaches are kept in the difference | 0 |
| No conflicted subgraph in version 12 | 2 |
| The unconflicted state's chain is ignored | 21 |
| The conflict's hash leaves out the unconflicted events | not noticed |

The last needs the agreed state to change while the conflict does not, which these histories did not produce in a way
that changed a result. That input is in the hash by argument, not by test.

## What remains

We send no dummy events. If no server ever cites a stale tip, the conflict grows with every state change until a local
user speaks. Old branches and pages are never collected.
