# No news around a hole

## The problem

A model-run load forked rooms and withheld parts of their history. It reported replies that were listed before their parents. Four seeds of it, with about
380 rooms, gave five reports on release 0.5.0. Each was traced from the graph and the traffic that the load had kept.

| Report | Cause | Verdict |
|---|---|---|
| `a <- b <- c <- merge`, where the merge cites `b` too, and `a` and `c` are withheld. `c` was listed before `b` | `b` and the merge were one commit, and `c` can only go before a commit | A bug |
| An old event that was sent after a rejoin went into the wrong gap, with two reports | The other server's clock was 80 ms ahead. So the event seemed written after the right gap had opened | A bug |
| Three messages followed their descendants | They came as news for a side branch, while a withheld event hid that they also led to a shown one | [A limit of Matrix](bugs/history/an-ancestor-comes-late.md#it-is-synced-after-a-descendant). The checker excuses it only if a device synced them, and none had |
| A sync lacked two messages that `/messages` later had | They rested on a claimed state, and were dated some milliseconds after the reader's leave, which they had crossed. Paging asked their author, who confirmed the state | A limit of Matrix: until then only the date speaks against [a false claim](claimed-state.md) |

The limit also covers history from before our join that is sent again, if a fast clock has dated it after that join. It then looks like a message that crossed the join, which must be synced.

## The rule

Nothing can be listed inside a commit, since a token may name any place in it. So **no commit has news on both sides of something that may be listed later.**

A random test of that, at the level of the store, failed in 93 of 100 seeds. The sync node had been keeping the rule for the commonest case only.

| Option for a hole | Verdict |
|---|---|
| Leave room between a commit's events | It changes every index and token |
| The store refuses the commit, and the sync node halves it | A review and a released redaction have no sender to refuse. And beside the last release's stores nothing would keep the rule |
| Only the sync node splits the branch | It cannot know of a hole behind a hidden event that came earlier |
| Only the store lists such news as late | Right, but those messages are never unread |
| **Both of the last** | Chosen. The store keeps the order whatever it is given, and the split keeps the counts |

Listing such news as late takes nothing from sync, which is `limited` at that hole and shows nothing before it.

The split had an exception: an event that fails on a claimed state keeps its place only in a commit that builds on it. Now the sync node always splits, and
offers what got no place again with the rest. Otherwise that event would be a hole, and backfill would show what had soft-failed.

The load then found a fault of any split, in two rooms of about 330. The store knows that an event is late by the hole that it leads to, and the older part came without that hole. So its
events were synced after their descendants. Now all that leads to a known hole goes first, in one part. It is still halved if the store refuses it as too large.

A hidden event that may be listed later leaves no gap in sync, so the news around it must stay news. There the store refuses the commit, as it did for an event without its key.

## What the random test found next

| Seeds that failed | Cause | Now |
|---|---|---|
| 3 of 100 | A redaction without power was withheld between two events of one commit, or was synced at its release although a hole led to it | It ends the commit. It is listed as late if a hole is deeper, since no device holds its target |
| 2 of 1,000 | Such a redaction was held already, and one commit brought its parent and its child | That ends the commit too |
| 1 of 2,000 | An event's earliest descendant was taken to be the one with the lowest number, which a released redaction has | An event that is shown now replaces no earlier descendant |

## Dates

A gap's date was our own clock's, so that a hole of a false depth claims nothing that is written later. That failed for any clock which is ahead by more than an event's transit.
A fixed allowance would give every false hole that much more. So the date is now that of the commit's own events, if they are ahead by up to a minute: a clock that dated the
ancestors has usually dated those too. A liar gains a minute, within which over 100 events must be written, missed and fetched.

## Tests

`parents_precede_children_however_many_holes_a_transaction_leaves` in `crates/store/rooms/tests/rooms/random_gaps.rs`, with a fast clock in every second seed. It leaves out only the inputs of the
limit above. `crates/halyard/tests/federation/backfill/order.rs` has the split.
