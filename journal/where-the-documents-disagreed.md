# Where the documents disagreed

A model-run reading of 0.4.0's pages found 31 places where two of them, or one and the goals, said different things.

## The page was wrong

Each was mended to say what the other page, or the code, does.

| Subject | It now says |
|---|---|
| Access tokens | One that came with a refresh token expires |
| `rate_limits = false` | It turns off five rates |
| A returning device | No gate refuses it, but a full queue of loads does |
| A second node that restarts | Writes stop meanwhile. It waits for the first only after an early crash |
| Moving data by a copy | One-time keys are dropped |
| What forcing needs | Two copies of three, or none |
| A leader without its quorum | One page has the times, and the other links to it |
| A write's 10 s | They come on top of its wait at the gate |
| `/health` | The node votes in all its groups |
| The secret's file | A change adds named lines |
| A restored cluster's format | At least 5 |
| Upgrades without a stop | From 0.4.0 on |
| A restore and takedowns | It brings back no deleted file |
| Soft-failed events | Private's judge excludes those that resolution leaves out. One that enters current state is state, which a client must be given |
| Panics | Recovers keeps its words: a panic is a bug, and the architecture only says what one costs |
| Old tokens | One from before 0.2.0's last 1,024 leaders gets a reset, since nothing was kept to check it by. It is not refused |

## The system falls short

The promises keep their words. These are [known issues](../docs/known-issues.md): the 2 s at scale and under overload, slow refusals, a log of three that waits for an operator,
requests that need an unrelated partition, and servers that disagree.

Two were mended. No sync gets 413, since it is streamed. A deactivated user's invites are declined by an errand, which outlasts the other server's outage.

## Weaker promises that stay

| Promise | Why |
|---|---|
| A forcing, or a start on a copy, drops one-time keys | A current copy has the same bytes as an old one whose original went on to give a key out. [More](one-record-of-lost-history.md) |
| A write that lay unread for 2 s gets 503 | Two such requests from one pause cannot be ordered. [More](late-writes.md#a-long-wait-for-the-stamp) |
| A purge removes what was acknowledged | The operator asked for it |
| Some things follow the clock | Only dates that were given to clients or other servers, and Matrix's timestamps. That no clock deletes anything is promised again. [More](../docs/clocks.md) |
| A sticky event is for every joined member | Its proposal says so |
| `event_fields` may be exceeded | The spec allows it, and the fields are ones that the reader may see. Rendering a huge merge once for each set of fields would let one user stall it |
| A former moderator's server can date a redaction back | An honest one that crossed the demotion has the same bytes. [More](redactions-that-cross.md) |
| In room versions 1 and 2 one id can name two events | The sender chooses it. [More](old-room-versions.md#two-events-under-one-id) |
| A logout can wait for a silent worker and a dead partition together | To answer would let that worker take a write with the dead token. It has taken effect everywhere else |
| The simulator excuses a slice's stall, and a lost slice | Only where there are several, so that it can be another machine's fault |

## Sync

`state.limit` stays ignored, since obeying it would break Exact: [state has no way to say that it was cut](parameters-without-effect.md#why-statelimit-is-ignored).
The limit bounds a number of events and excludes none of them, so it hides nothing in the sense of Private.

Stock clients ignore the marker of a reset, since Matrix has none. A reset therefore also has whole state, tombstones and `limited` timelines, which they obey.
What only the lost history had, [no server can name](../docs/inherent-limits.md#backups).

A model-run checker once raised 562 alarms on `device_lists.left` through forks. They were not traced. The fault check requires that list in both
directions, and so does the worker's property test.
