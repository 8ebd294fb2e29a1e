# An answer waits only for its own user's bodies

Thin records arrive in order, but their bodies come from sixteen partitions at different speeds, and one may be 7 MB or
not come at all. A token promises everything up to its position. So at which position may a worker answer a user?

| Option (all but the last on paper) | Verdict |
|---|---|
| Advance one position when all earlier bodies are in | One slow partition stalls every user |
| The same, but after some patience mark the users concerned as held | Two paths, the second rarely run; and every batch waits out the patience while a partition is down |
| Keep a set of rooms with bodies missing, and check it in each answer | Hundreds of entries at peak, for each of 400,000 deliveries/s |
| **Note on each room and user that a body is due, then publish the position** | Chosen |

The answer takes the published position, lists its user's changed rooms, and waits for those of their bodies that are
still due. Nothing is ever "held" or "released": waiting is just a read that has not returned. The position is fixed
before the wait, so a busy room cannot keep an answer chasing it. Polls are woken when the body arrives, not the record,
so the usual delivery waits for nothing. The price is two passes over a room's followers for each batch.

Whatever a worker holds may run ahead of an answer's position, and carries positions so that the answer can cut it off.
That spared us snapshots of users. Read marks, key counts and typing are the exceptions: they may be shown a moment early.

**No retries.** A body that cannot be fetched arrives as "lost". A room then forgets its recent commits, so its readers
ask the store, and a user whom the record named is loaded again. Either works or refuses, and no queue can grow.

**Accounts and rooms are followed apart**, each with its own queue. With one queue, a dead partition that holds one of a
user's rooms would stop the check of their access token, and so all their writes.

## The gap between loading and following

We learn a user's rooms from a read as of P, and can subscribe to them only afterwards, at Q. Treating every room as
changed would make an old token cost a read for each of thousands of rooms. Keeping recent records to replay needs a
bound and a way out when a load outlasts it. Instead a fixed table of 2^18 positions, indexed by room hint, holds each
bucket's newest record. A room whose bucket is not past P has not changed. A collision costs a needless read.

## Typing that runs out

An expiry has no position, so a token cannot say whether its device was told. Adding a timestamp to tokens would make
them depend on clocks. So a worker that follows the room appends the "stopped" record itself. Several may, and repeats
change nothing. A renewal that crosses that record is lost until the next one. Every worker tracks all typists, or a
user's first sync would miss them.

## How we checked it

`crates/sync/worker/tests/sync/exact.rs` commits deltas that follow no rules while reads and bodies are delayed at
random and the device moves between cold workers. It fails if a response is inexact or a poll sleeps through a change.
3,000 cases passed, as did 3,000 of the test for every pair of tokens; CI runs 96 of each. Neither found a bug in the
worker, so we checked that they can, by breaking it in seven ways. Both tests caught dropped tombstones, losers left in
an old-dialect timeline, a returning room without corrections, and no visibility check. Only the test with delays caught
ignoring the table above, not waiting for a room's bodies, and judging `device_lists.left` by one token.
