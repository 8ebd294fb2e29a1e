# A write asks no store, and skips `hyper`

At Tern's peak a store that made 1,900 commits a second also answered 1,460 `RoomOf`, 1,050 `ReadServers` and 580
`FindSession`. The worker that asked knew nearly all of the answers.

| Question | Now answered from | Still read when |
|---|---|---|
| Whose token is it? | The account, after the fence | The account is not loaded |
| Is the user joined? | The user's rooms | They are not loaded, or a body that names the user is on its way. Waiting for either could need a dead partition |
| Are other servers in the room? | A flag that comes with the user's rooms, good until the room's state changes | It has changed, and the flag was false. A stale "yes" is harmless, since the sender reads the servers anyway |
| Does the room have this event? | The room's recent commits | It is older |

The first plan was to remember `ReadServers` in the worker's cache. But most of Tern's typing is spread over 277,600 small
rooms, so nearly every notice would have been the first for its room on its worker. The flag costs one point read for each
room when a user is loaded.

[The leader's check of a token](confirming-a-senders-token.md) is deleted, with `ReadAtLeader` and the stores' barriers. It
saved a fence behind relays at the price of a call and a quorum round, and a fence now rides in a packet that leaves anyway.
A test counts the reads. The time that this gains on many machines was not measured by itself.

## Past `hyper`

A message, a to-device message, typing, a receipt or a marker that arrives whole goes from the head's parser to its handler.
Any other request, and any odd one, still goes through `hyper` and the router, so the shortcut has no errors of its own.

One build, with the long way forced by an absolute URL. A one-thread worker's CPU for a request, kernel included, with 32
clients; three alternating rounds of 3,200 requests on a busy machine.

| µs | Through `hyper` | Shortcut |
|---|---|---|
| Typing | 83, 84, 81 | 72, 71, 67 |
| A repeated receipt | 81, 93, 86 | 59, 68, 68 |
| A message of 700 bytes | 135, 135, 138 | 118, 117, 116 |

That is less than the guess of a half. What remains is flat: 37% is the kernel, and about 11% is allocation and copying,
of which no caller has a tenth. `ruma`'s decoding stays, since none of its functions reaches 1%.

## Transactions

A room's typing and receipts waited for the events of every room, and each step passed its own fence. Now all share one
fence, and wait only if their own room has a state event in the transaction, which may be a join or an ACL.

| `mixed-transactions`, median ms, one run each on a busy machine | A transaction | A local message |
|---|---|---|
| 0.1.0 | 15.9 | 7.4 |
| Before this change | 12.8 | 5.9 |
| After | 9.0 | 5.9 |

`backlog` did not gain: 850 to 950 events a second over 50 rooms for all three builds, in two alternating rounds. Its
transactions have no EDUs, and each still takes a fence, a read, the check of signatures and a commit in series.

A remote user's new keys were noted by a command that waited for its job, which asks every partition. Not waiting at all
would have let a sync after the acknowledgement miss them. We tried a first attempt that waited for 1.5 s, and later ones
that left the job with any partition that answered, so that an outage would not hold up the rest of what that server sends.

That was taken back. Any delay of 1.5 s passed for an outage, so we acknowledged early only while the map showed a
partition without a majority, then waited again when the outage was ending, and gave Fresh an exception. The fault check's
`no-quorum` ordeal (seed 1) still found Fresh and Exact broken, and rightly: the change was acknowledged, and a later sync
lacked it. An outage may cost time but never a right answer, so the command waits for its job again, and the exception is
gone. The price is that such a transaction gets 503 until every partition has a majority, and its server's later ones wait.
