# Hiding a shut-out server's messages

## The problem

Other servers of a room pass on what a denied server writes. We emptied such messages when they came. Three scripts showed what was left: an emptied message still notified,
`allow-only` emptied nothing, and third servers fetched our empty copy and kept it. Keeping that copy from them had caused [three](bugs/federation/a-denial-emptied-messages-elsewhere.md)
[regressions](bugs/federation/denied-messages-hid-earlier-history.md) [in turn](bugs/federation/a-denied-message-was-served-empty-too-soon.md).

## Options

They were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| Soft failure | A shown descendant lifts it |
| Accept the message, and never list it | No reader could forget the rule. But after `undeny` it could not be listed in its place, since [nothing goes inside a commit](no-news-around-a-hole.md) |
| Each reader looks at the lists of servers | Stores do not have them, and counts and bundles are made there. It would also hide all that came before the denial |
| A new history visibility that admits nobody | That type is parsed from events' content, and sticky events and bridges' room namespaces pass it by |
| **A mark on the listed event** | Chosen. It takes the place of the sticky mark, so a hidden message is not sticky |

The sync node names the shut-out servers in its request. The graph keeps the mark, because a message may be listed or rendered again much later, as when its key comes. `Viewer::can_see` obeys it, and
with that sync, history, relations, bundles and push. The counter and bridges do not go through it, so each has its own line.

The price is that we store and relay such text.

## Admitting a server again

The lists may be wrong for a day, and an emptied message came back when a member paged past it. So a page that passes hidden messages has the mark taken off those whose server is admitted by now.

## Emptied copies

Release 0.5.0 has left such copies, and until format 7 there is no mark to store. So until the finalize a denied server's messages are still emptied.

| Option | Verdict |
|---|---|
| Leave them out of pages | That caused the regressions |
| A migration fetches them all | It would read every message, and a store does not know who is denied |
| Put a fetched copy into the answer | Ours may be pruned for the asker's history visibility too |
| **Fetch, store, and read again** | Chosen. Before the finalize it cannot be stored, so backfill gets 503 if another server has the content, and asks that one |

If none of four servers gives the content, the empty copy is served. Its hash shows that it is not whole, and nothing else leads to the history behind it.

## What it meets

| It meets | Answer |
|---|---|
| Forks | A hidden message is a tip like any other, and has no state |
| Readers | See above. It is never among the late messages that are pushed or bridged |
| Removal | A redaction, a purge and an erasure treat it as any message |
| Credentials | None |
| Retries | A repeat of a message that our users have had does not hide it |
| Failures | The mark is a row of the room, written with the event. If the lists cannot be read, the transaction gets 503 |
| Rehearsals | Copies are fetched through the same outlet as all requests |
| Size | One small row for a hidden message. A worker asks for an emptied one at most every 30 s, and for 5 s in one request |
| Upgrades | See above |
| Moves | An import hides nothing |

## Tests

`crates/halyard/tests/federation/shut_out.rs`, a test in `accounts/push.rs`, and `tests/known_issues/upgraded/emptied_message_reaches_others_whole.py`.
