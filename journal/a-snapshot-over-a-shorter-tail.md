# A snapshot over a shorter tail

**Problem.** After 0.10.2, `openraft` mended a fault in its commit `da57e448e`. A follower's log ends with an uncommitted entry of term 3 at index 2, and it installs a snapshot
that ends in term 2 at index 6. Log ids compare by term first, so the library does not see the conflict, and keeps the membership of the tail that it should cut off.
Debug builds fail an assertion. After a crash in that moment, the library starts with a log that ends before its applied state.

We never saw it. It takes a deposed leader's entry on one follower, a rebuild of that follower, and a snapshot that was cut between the old term's last entry and the new leader's first.

| Option | Verdict |
|---|---|
| A later release of the library | None is published |
| A patched copy | We would have to keep it, for four lines |
| Cut the tail with an append that we make up | It rests on how the library treats a conflict, which it does not promise |
| **Decline such a snapshot** | Chosen |

Entries of term 2 beyond another leader's entry of term 3 can only have been committed together with an entry of a later term. So the source will soon have applied that entry too, and
its next listing is one that the library installs correctly. The crash cannot happen either, since it needs such a snapshot to have been installed.

`can_replace` in `base/replica/src/net/snapshots.rs` is the check. Only that function is tested, and the race has not been staged. Delete it with the first release that has the fix.
