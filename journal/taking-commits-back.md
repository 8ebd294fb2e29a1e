# Reading plain tables as of a position

**Problem.** With the log full, a write of keys, a profile, an alias or a backup got 503, and reads showed it anyway.
These tables kept only their newest rows, and a replica is ahead of the log. Two wrong answers had come from that before,
and each was patched with a command that did nothing but wait for a position. The stored rows had to stay readable.

The options were weighed on paper. Only the chosen one was built.

| Option | Verdict |
|---|---|
| Refuse or hold a read that meets a newer row | It cannot see a deletion, and one stuck write would lock its account's readers out |
| Move the tables to `Recent` or `Versioned` | Another encoding, so a migration. Neither has deletions, and old password hashes and backups would stay for good |
| Keep the engine's snapshots by commit | They are gone after a restart, when a replica may still be ahead |
| **Each write also stores the row as it was, under its commit's number** | Chosen. A table opts in with one word, its rows stay as they are, and no query changes |

A point read whose row is old enough costs nothing more. A scan, or a read that finds nothing, costs one seek in each
query to learn which commits lie ahead, and usually there are none.

Who deletes the copies took three tries.

| Option | Verdict |
|---|---|
| Applying an entry deletes those of the commits whose positions it records | A lookup for every commit, messages included |
| Each command deletes some | Commands of different owners see the same applied rows, so a thousand imports would all delete the same few |
| **The leader keeps a cursor, and adds deletions to commits that make copies** | Chosen. No commit of its own, and none on a message's path |

Copies stay for 1,024 commits after theirs has a position. A reader further behind than that reads these tables as of a
later position, never as of a commit that has none. Deleting a large backup copies its keys once.
