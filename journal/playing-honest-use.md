# Playing random honest use of three servers

`tests/run interop honest` asks more than `splits` and `mesh` do: servers enter and leave the room, links lose requests and answers,
Halyard is killed, and nobody speaks after the healing. A seed picks the room and the moves, but not how they interleave, so a
failure prints every step with its times.

Two things are not asked. A message need not be shown if its sender may have been put out when it came, since it can then be
soft-failed. And a user of Synapse is judged only while Synapse has them as joined, since it ends failed handshakes on its own.

## Results

With debug builds on busy cores. Each run lacked some of the fixes below.

| Run | Passed | First fault in the others |
|---|---|---|
| `--rooms 500`, with `PATIENCE_S=20` | 498 | State 2 |
| The same, stopped after 432 and not judging history | 429 | State 1, membership 1, devices 1 |
| `--rooms 100 --synapse`, with `PATIENCE_S=20` | 91 | State 4, membership 2, history 2, devices 1 |
| The same, not judging history | 98 | State 1, membership 1 |
| Seeds 0 to 983 in five runs, release build, `PATIENCE_S=25` | 981 | Membership 2, history 1 |
| Seeds 0 to 107 in three runs with `--synapse`, release build, `PATIENCE_S=75` | 101 | State 4, membership 1, history 1, devices 1 |
| The same with a debug build and the default patience, once [silent forks were cited](bugs/federation/a-silent-room-stays-forked.md) | 105 | Membership 1, history 1, devices 1 |
| The same with all the fixes | 105 | Membership 1, history 1, devices 1 |
| Three Halyards with all the fixes, debug build, stopped after 288 | 287 | Membership 1 |
| `--rooms 500`, release build of `0f44999`, default patience | 500 | |
| The same with `--synapse`, stopped after 48 | 45 | Membership 3, in seeds 5, 6 and 37 |

The failures of the five runs before those two are [traced](tracing-honest-faults-of-state.md). The last three failures are not. Played again,
seeds 5 and 37 passed, and seed 6 failed in two plays of three. Only its steps were read, not the traffic. Our joins through Synapse overlap its own change
of the join rule to `knock`. Synapse then has no membership for those users, and our servers still refuse knocks by the old rule, so they never got the change.
That fits [the open bug of a join that a merge undoes](bugs/sync/a-user-removed-by-a-merge-is-not-told.md#what-is-left).

Once [late events had one rule](placing-late-events.md), seeds 0 to 999 all passed, in three runs of debug builds. With `--synapse`, 106 of 108 did:

- Seed 38 left a member without their name. Synapse had pruned their join, which we fetched as the parent of a second join of ours. Only that join's commit would have
  restored it, and none was made. Such a parent is now taken from the state before the join.
- In seed 52 Synapse lost a connection while it fetched a message's parent. It dropped the message, and asked for it again only when someone spoke.

A release build of `2b5252e9` passed 999 of 1,000. In seed 506 our current state stood in for that of another server's user's leave, and already had our own
user's later leave, which hid part of her stay. That is [fixed](bugs/history/a-borrowed-state-picked-readers.md).
With `--synapse`, 95 of 100 passed. By Synapse's logs, it sent a device update to only one server (64, 69), soft-failed a
message (65), undid crossing joins (6), and dropped a leave after a failed fetch (80).

Later messages did not mend the last, because Synapse's own event stood between them and the leave. It had just signed an invite of ours that
followed the leave, and its user joined. Synapse makes such an invite a parent of the join without fetching its ancestors. The join so ends the leave as a tip
on every other server, and nothing that they send afterwards cites a parent that Synapse lacks. The seed's graph was not kept, so this is inferred from Synapse's log and source,
and was then played alone with 1.167.1, behind a proxy that lost the leave: with the invite and join it kept the leaver through four messages, and without them it caught up.

A later release build again passed 999 of 1,000. In seed 855 a user stayed joined on their own server alone, although everyone spoke. Their inviter's join had been undone,
and [the spec forces both sides' verdicts](bugs/federation/an-undone-joiners-guest-stays.md). The judge still fails such a room.

`--gentle` plays only rooms in which each server keeps a member. CI runs four beside four of the full form, which shows that the test works and little else: release 0.2.0 passed 24 of 24.

## With the graphs kept

A failing room's graph and traffic are now kept. These runs had `PATIENCE_S=75` and four busy cores. Among Halyards the rooms had versions 1, 2, 6 and 9 to 12, and with Synapse 10 to 12.

| Build | Three Halyards | With Synapse | Failing seeds |
|---|---|---|---|
| Before the fixes, release | 408 of 408 | 291 of 300 | 6, 25, 95, 175, 187, 217, 223, 256, 280 |
| With some of them, debug | 456 of 456 | 306 of 312 | 31, 53, 87; then 6, 25, 80 |
| `2038d6ed`, debug | 716 of 716 | 298 of 300 | 148, 169 |

Three Synapses (`--synapse 3`) passed 23 of 24. The other room lacked a message, and was not traced.

| Seeds | Cause | Now |
|---|---|---|
| 175, 217, 256 | [Our pages became Synapse's tips](bugs/federation/old-history-becomes-synapses-tips.md) | Fixed |
| 25, 31, 53, 223, 280 | [What Synapse drops or never sends](bugs/federation/what-synapse-drops-is-not-made-up-for.md) | Made up for |
| 87 | [The automatic kick was too wide](bugs/federation/a-backdated-joiner-reads-new-messages.md) | Fixed |
| The first 6 | Synapse's merge put our user out, and it then refused us the cause | [Her messages are refused](bugs/federation/messages-that-nobody-hears-get-200.md) |
| 169 | Synapse dropped our event after one failed fetch, as in 223, and no repeat mended that | Open. `tests/run interop crossings` shows that between two Synapses |
| 80, 95 | Synapse cited an invite that it had only signed, and seems to have left its ancestors out of its state | Synapse's |
| 187 | Synapse soft-failed a message from before its rejoin, whose sender had left | Synapse's |
| 148, the second 6 | A merge of part of the graph put our last user out, and a later event brought her back elsewhere. In 148 we were refused that event's history and state. We infer that it borrowed our state, and that nothing fetched its parents once we were out | [Fixed by kind](bugs/federation/our-last-user-stays-joined-elsewhere.md) |

## In every room version

Release builds from before [the last fix](bugs/federation/our-last-user-stays-joined-elsewhere.md), with versions 1 to 12 by turns and `PATIENCE_S=75`.

| Servers | Seeds | Passed |
|---|---|---|
| Three Halyards | 600 from 10000, and 408 from 11000 on a later build | All 1,008 |
| With Synapse | 300 from 20000 | 295 |
| With Synapse, the later build | 204 from 21000 | 199 |
| Three Synapses | From 20000 | None was judged: a request timed out on the busy cores |

| Seeds | What the graph and the logs show | Whose |
|---|---|---|
| 20037, 21076 | Synapse's last user left while it judged a message. It soft-failed that for want of a create event, and hid it after the rejoin | Synapse's. `tests/run interop crossings` shows that between two |
| 20167 | Synapse got a message only after its rejoin, and the sender had left | Synapse's. `tests/run interop crossings` shows that between two |
| 20141 | A third Halyard gave Synapse a message without content. It was written after the reader's leave, on a branch that lacked it. We infer that it stood on a claimed state there | [A limit](../docs/inherent-limits.md#history-that-nobody-can-supply) |
| 20137, 20275 | A closing crossed a member's own change of the join rules. One side had that member out, and never cited the change. | Soft failure's. `tests/run interop crossings` shows the first between two Synapses |
| 21132, 21170 | After its rejoin, Synapse took a message from its own user who had left. We held that leave, and hide the message | Synapse's, by the graph. Not played between two |
| 21185 | A message came from a branch that had our reader's first stay, after she had rejoined. She is not shown it | Synapse's: [traced below](#with-every-failure-traced) |
| 21129 | A closing undid our join, and Synapse then refused us its history | [A limit](bugs/federation/messages-that-nobody-hears-get-200.md), though the closer's server was a Halyard. [See below](#with-every-failure-traced) |

Seed 20141 also showed an inviter's withdrawal waiting in a tray for history that it cannot have. It is no longer kept.

## With every failure traced

A release build of `77c87710`, which lacked the fixes below, on three busy cores. The rooms had versions 1 to 12 by turns, and `PATIENCE_S=75`.

| Servers | Seeds | Passed |
|---|---|---|
| Three Halyards | 1,008 from 40000 | 1,007 |
| With Synapse | 300 from 30000 | 294 |
| With Synapse | 21185 played 24 times, and 21129, 169, 506 and 517 twelve times each | 63 of 72 |

Each function named here is in `tests/run interop crossings`. It shows its fault every time, with a Halyard and with a second Synapse in its place.

| Seeds | What the graph and the logs show | Now |
|---|---|---|
| 40307 | A fork that a silent room had yet to merge | [Fixed](bugs/federation/an-empty-event-put-off-a-merge.md) |
| 517, once | A device that was added during a join which Synapse took for failed | [Fixed](bugs/federation/a-failed-join-hides-a-device.md) |
| 30031, 30080, 30241, 30255; 169, twice | Synapse soft-failed a message for want of a create event, which is how it judges once its last user has left. It ignores every later copy | Synapse's: `last_member_leaves_during_a_fetch` |
| 21185, six times, of which three were followed through the graph; 30254 | Synapse built on an invite that it had only signed, without its ancestors. Those had our reader's leave, or a closing that put its own speaker out. We judged by the true state, and the test by Synapse's | Synapse's: `message_follows_a_signed_invite` |
| 30129 | Synapse fetched a message from a later joiner, which may hold it only pruned, and kept that copy | Synapse's: `message_is_fetched_from_a_later_joiner` |

With the fixes, a debug build passed 47 of 48 further plays of seed 517. In the other, Synapse held a message empty, as in 30129.

Seeds 21129 and 506 did not fail again. The steps of 21129 fit `join_reaches_the_closer_last`: the closer's server soft-fails the join, so it never has that member and tells her nothing.
Its graph was not kept, so that is inferred. [Why no server tells her](limits-of-federation-revisited.md#each-cure-would-break-something-else).

## What fails

| Kind | What is known |
|---|---|
| A member who came back could not page to a message that crossed their leave, or a message stayed empty | [Fixed](bugs/history/a-message-that-crossed-a-leave-was-hidden.md). Since then 720 rooms that hide their history have had no fault of history. The empty message was seen once, and never again |
| With Synapse: a member lacks a message until someone speaks | Twice in 100 rooms since then. Once Synapse wrote it before it knew of the reader's server, and sent it only to the other. Once the reader was on Synapse, which had given a 200 for both of the message's children |
| A user's own server is behind on an invite, a knock or a leave | Fixed: [a crash in a handshake](bugs/federation/a-crash-in-a-handshake-holds-a-room.md), and [what no event tells](bugs/federation/an-invite-or-knock-differs-from-the-room.md) |
| A user stays joined on their own server alone | Once in 100 rooms with Synapse, whose merge [undid the join](bugs/sync/a-user-removed-by-a-merge-is-not-told.md), and which then refused every fetch. Once in 1,000 among Halyards, as [the guest of an undone joiner](bugs/federation/an-undone-joiners-guest-stays.md) |
| A join is unknown to a third server until someone speaks | Once in 432 rooms. The joiner's server could not give that server the history behind it, so it was refused with a 200, and was not sent again. It is [now kept](bugs/history/an-event-without-history-is-dropped.md) |
| A device is not known | Once in 432 rooms, and [fixed](bugs/federation/a-late-server-still-misses-keys.md) |
| State differs until someone speaks | One cause is [a soft failure](bugs/federation/a-soft-failed-event-wins-elsewhere.md). |
| With Synapse: state differs for good, or one of its users' devices is not known | Those that were traced are [Synapse's own](tracing-honest-faults-of-state.md) |

It also found that [a knock could not be taken back](bugs/federation/a-knock-is-never-taken-back.md).
