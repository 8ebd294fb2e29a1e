# Other servers' invites could fill a sync

Found by reading the fix for long previews.

**How it showed.** With the largest answer cut to 1 MiB, 160 invites from one server made `/sync` get 413. At full size that takes some 60,000, which one server may send in ten minutes.

**Cause.** A preview had a bound, but the number of invites had none. A sliding list that filters by state kept every invite that it had judged on its tab.

**Fix.** One answer of `/sync` has at most 10,000 invites from other servers to rooms that the user was never in. If more are due, the servers take turns, each with its newest first. A sliding list judges each invite on a tab of its own.

| Option | Why not |
|---|---|
| Refuse invites beyond a number for each user | The flooder would then shut out honest ones. It needs a count across partitions, and does nothing for those already stored |
| A number for each server | Names cost nothing |
| Stream the previews | That moves the limit by about ten times, and no client takes such an answer |

**Cost.** Invites that are left out of an answer do not come in a later one. They stay open, and sliding sync lists them. A flood under over 10,000 names can hide an older honest invite from a first sync. The sync node still holds a small entry for every invite, which only the quota of other servers bounds.

**Tests.** `one_servers_invites_neither_end_a_users_syncs_nor_hide_another_servers`.
