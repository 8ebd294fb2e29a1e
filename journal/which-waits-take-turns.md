# Which waits take turns

Some forty semaphores each decided for themselves who waits, and most served whoever came first. We read each, with the single-flight guards and the queues, and asked two things.
Can one user, server or partition keep it for long? Does anybody else then wait? Where both hold, it is now a `Places` of `base/runner`, which cannot be taken without naming a key, and gives a free place to whoever holds the fewest.

`PlacesAt` gives each server or gateway such places of its own, so a wait names both what it depends on and who asks. `Bounds::each` makes a line of one's own, which comes before anything that is shared.

## Moved

| What | Was | Is |
|---|---|---|
| Fetches of history | 8 for each server, in order | `PlacesAt` by server and room |
| Fetches of files | 4 for each server, in order | An own line, then `PlacesAt` by server and asker |
| Uploads, waits for a file, thumbnails | A cache of semaphores, and one more for all | `Places` by asker |
| Calls to gateways | By URL, in order | `PlacesAt` by gateway and room, and hung pushers apart |
| Connections to LDAP | 32 in order | `Places` by user or address |
| Password checks | In order | An own line by user or address, before the threads |
| Acknowledgements of to-device messages | 4,096 for all | `Places` by partition, and none is sent to one that is down |

The changes to LDAP and to acknowledgements were made by reading, and have no test of their own.

## Still plain

| What | Why |
|---|---|
| The threads for passwords and for signatures, a store's `Readers`, the starts of transactions | Each holder does one short piece of computing. Turns are taken before: in the own line, one task for each batch, and at the gate |
| A store's `Deciding` | It is already one piece for each payer, on half of the threads. A place is taken by one thread and given back by another, with a bound on waiters that `Places` lacks |
| `Budget`, `Drawn`, a principal's windows, a tab's queries, `Turns` | They count bytes or work, and are the shares by principal themselves, or belong to one request |
| Waiting password checks, failing strangers, users followed for pushes, refused and spare connections | Nobody waits for them. They only count |
| The threads of the media folder and of the archive's, the operator's name lookups, mail connections | All holders depend on the same one thing, which is the operator's. Mail is paced by address before |
| A link's room for parts, the archive's turn, and the guards of `base/replica` | They have no askers from outside |
| The import from Synapse, the simulator and tests | They serve no clients |
| Guards on a server's keys or address, a provider's metadata, a body, a bridge's identity, and what pushes recall | Each is for one key, and all who wait need the very answer |
| The guards of the sync node's memo | They are `SharedRead`s, which a waiting leader gives up |
| The queues of reads, commands and proposals | There is one for each partition, and senders' shares bound what enters |

## The matrix

`fixed/containment/crowd_holds_up_a_healthy_user.py` plays 28 kinds of request beside each of four crowds. CI may not judge by seconds, so it orders events: a healthy request that begins behind the crowd must succeed before half of that has ended.
A busy machine can lose that race too, but not always, so the kinds that lost are played again up to three times. A request that gets 429 or 503 is repeated within its round, and any other refusal loses.

That catches a wait behind the crowd's own timeouts. It does not catch one of a few seconds, as when a place is given back after one. The timed run, with a larger crowd and a bound of 2 s, and the tests on paused time in `sync/worker/tests/sync/turns.rs` are for those.
