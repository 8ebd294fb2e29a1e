# The features, tried

Search, email, presence, link previews, the move from Matrix Authentication Service (MAS) and the small things were each to be used by a real client,
also with a node killed. Each was also to be tried by somebody who did not write it, timed at two sizes, and put in the manual. A model that wrote
none of them did that trying. This entry says what was run and what was not.

The trials are `tests/clients/trial_of_features.py` and `trial_of_mas.py`, which CI does not run. The first has three nodes with all roles behind a
balancer, and a second server. It plays one day three times: on the whole cluster, and just after each of two nodes was killed. The second ran on a
database made by the service's own migrations. Both ran on debug builds. "SDK" is matrix-js-sdk, and "HTTP" means that no real client made the call.

## What was run

Every feature is in the manual, and has its table of what it meets in the entry that its name links to.

| Feature | Client | Killed node | Tried against its table | Timed |
|---|---|---|---|---|
| [Search](an-index-beside-the-rows.md) | SDK | A store, and a whole node | History visibility, a leaver, a stranger, an ignored user; redaction, purge, erasure; no majority, a forced recovery, a restore | 10,000 and ten million messages, and Synapse |
| [Email](mail-that-stores-nothing.md) | SDK, Chromium, Mailpit | Whole nodes, between the steps | Six resets that race at three nodes; repeats; a forced recovery; look-alike domains | 100 and 30,000 accounts |
| [Presence](presence.md) | SDK; Synapse as a peer | A sync node | Leaving, a device that is away or moves, a `PUT` elsewhere; erasure; a forced recovery, a restore; an oversized message | 400 and 50,000 devices |
| [Link previews](link-previews.md) | SDK | A store, and a whole node | A closed address in four spellings, by redirect and as a picture; a circle, a bomb, a drip; a lock; a rehearsal | Two sizes |
| [The move from MAS](tokens-that-name-nobody.md) | SDK, Chromium | A sync node, after the move | Expired tokens; a logout, a new password, a lock, a deactivation; racing refreshes; a second last pass; a taken name; a restore | 100 and 30,000 accounts |
| [Finding people](small-things-for-staff.md) | SDK | A whole node | Without a shared room; a deactivation | Below |
| [Default rooms](small-things-for-staff.md) | SDK | A whole node | Only that a leaver stays out | Below |
| [Profile fields](small-things-for-staff.md) | SDK, also from another server | A whole node | Bad and oversized fields; another's profile; erasure | Below |
| [Jumping to a date](small-things-for-staff.md) | SDK | A whole node | History visibility, a leaver, a stranger; a purge | Below |
| [Mutual rooms](small-things-for-staff.md) | SDK | A whole node | A leaver, a stranger; a deactivation | Below |
| [Our directory elsewhere](small-things-for-staff.md) | SDK, on another Halyard | A whole node | Only its use | Below |
| [`/notifications`](small-things-for-staff.md) | SDK | A store, and a whole node | As search, but for erasure and a lost majority; a lock | Two sizes |
| [Uploads in two steps](small-things-for-staff.md) | mautrix | A store, between the steps | Another's address; six that race; after a deletion | Two sizes |
| [Dehydrated devices](small-things-for-staff.md) | SDK | A store | A repeat; oversized data; another's inbox; a new password | Two sizes |
| [A forced join, taking a room over](small-things-for-staff.md) | synadm | A whole node | Not an admin; a ban; a repeat; a deactivated user | Below |
| [Notices](answers-for-operators.md) | The command, and the SDK reads | A whole node, midway | Not an admin | 10,000 accounts only |
| [`whois`](answers-for-operators.md) | synadm | A whole node | Only its use | 100 and 30,000 accounts |
| [`disk`, `servers health`](answers-for-operators.md) | The command | A whole node | Only their use | Below, and `disk` with 30,000 accounts |
| [The verdict, and the new metrics](answers-for-operators.md) | HTTP. Chromium opens the page | A whole node, for the verdict | No | The page, with 100 and 30,000 accounts |

## What that found

| Fault | Mended by |
|---|---|
| A spent reset link claimed a logout | [The link's own salt](mail-that-stores-nothing.md#a-link-is-a-sealed-grant) |
| Presence was 14 s late around a takeover, and a `PUT` at another node was lost | [Going by the latest word](presence.md#a-device-that-moves-and-a-state-that-is-set-elsewhere) |
| A leaver, or a device that was away, went on seeing people as online | [Remembering who left](presence.md#whom-a-device-no-longer-sees) |
| Search kept `ß` and `ss`, `ł` and `l` and others apart | [Fuller folding](an-index-beside-the-rows.md#smaller-decisions) |
| With two providers of one issuer, a move gave all links to the first. A user of the second then got a new, empty account | Matching the client id too |
| A user whom MAS had and Synapse lacked stayed behind in silence | The report names them |
| `default_rooms` could not be set from the environment | One more key that takes a list |

## Times of the small things

`bench/small_things.py` gives the median of 20 calls in ms, on `halyard serve` with 1,000 public rooms. This is one run of each size on four cores,
while the machine was building a release. The last column is an earlier run of the small size, on a quieter machine and any core.

| | 100 accounts, 2,000 messages | 30,000 accounts, ten million messages | Small, quieter |
|---|---|---|---|
| Finding a person among everyone | 147 | 483 | 21 |
| Registering, until in a default room | 38 | 54 | 31 |
| Setting a profile field, and reading it | 6, 5 | 6, 7 | 5, 5 |
| Jumping to a date in the busiest room | 5 | 18 | 5 |
| 1,000 mutual rooms | 10 | 26 | 7 |
| Our directory, from another server | 53 | 148 | 12 |
| A forced join | 6 | 11 | 5 |
| Taking a room over | 8 | 14 | 6 |
| `admin servers health`, with no other server to list | 96 | 138 | 85 |
| `admin disk` | 246 | Not reached within the run's two minutes | 125 |

The search for a person is the one that a user would notice. Its slowest call took 2 s, and its time was not traced.

## What was not run

- **No real MAS, and no real app across that move.** No node was killed during a pass of it.
- **Element Web** was not run against any of these features. The SDK that it is built on was.
- **Forks** were not played for presence, notifications, dates or mutual rooms by anyone but their authors. Only search has random histories.
- **Upgrades and moves** were not tried independently for any feature. They rest on the authors' tests.
- **A full disk** was not tried for search, and **a second look-up of a name** only in the author's test of previews.
- Default rooms, the shared directory, notices, `whois`, `disk`, `servers health`, the verdict and the metrics met few or none of their tables' rows
  in anybody's hands but their authors'.
- In the trials a node is killed just before the calls, and not during one.
- Presence has not been played on all of Tern, and the new metrics' cost was not timed by itself.
