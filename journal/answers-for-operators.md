# Answers for operators

The same trial found no way to tell all users something, to see who connects from where or who fills the disk, or to see which
servers cannot be reached. The status page had no verdict, and `status` said that all was in order while every download failed.
Each answer was built so that the path of a message pays nothing for it.

| Question | Decision | Not chosen |
|---|---|---|
| A notice | A room for each user, whose id is a keyed hash of theirs. The import of rooms makes it in one commit, and any repeat finds it | One room for all, which shows everyone the list of users. A table from user to room, which needs a swap and a rule for restores. A note in the user's account data, with which they could point at another's room |
| Its sender | The first of `@_server`, `@_server2`… that is nobody's, made as a provider's account that has no link | A setting. A name outside the grammar, which the spec forbids |
| `whois` | Routed requests leave a mark and, once in five minutes, a note in memory. That is stored 1 to 24 hours later, and a query asks every worker too | A commit for each new address, which after a restart is one for each device. Looking at polls, which is the main job's path |
| Who takes the disk | A room's events are numbered, so one is sampled from each of up to 1,024 stretches. Its sender stands for that stretch too | Counters, which need a row written with each message and a migration. Reading every row, which is the whole disk |
| Other servers | Each sender remembers its last attempts in memory, and the newest is believed | Rows. The age of what is owed is durable already |
| The verdict | The page runs the code of `halyard admin status`, over connections of its own | A second judgement from the page's vitals, which would drift from the first |
| A bucket that fails | A failed request marks it, and `status` then writes and reads a small file until that works | Probing always: `status --wait` would write to the bucket from every worker four times a second. Only the mark, which stays until a user uploads |
| The last backup | One row, which `backup` writes when it has ended | |
| Request latency | One histogram of eight buckets for each endpoint, where the handlers are mounted | Polls, whose time is their wait |
| Active users | A worker counts its sightings, which it walks each minute anyway. The log's leader counts 7 and 30 days from the stores every six hours, resting nine times as long as it works | A day. A store hears of a use up to a day late, so brief users would be missed half of the time |

[The manual](../docs/performance.md#email-moving-and-the-operators-commands) has their times. A first notice to 30,000 accounts had not
ended when its run was stopped after about 100 s, which fits the 240 a second of a smaller run. At that rate two million take over two
hours. The histogram and the origins' marks were not timed by themselves.

## What they meet

| It meets | What they do |
|---|---|
| Forks | A notice's room does not federate. The others read no state |
| Readers | A notice is an ordinary event. `whois` is for an admin or the user |
| Removal | A deactivation deletes an account's origins, a later note is dropped, and what workers still hold is not shown. A purged event counts only with its node. A purged room of notices is made again |
| Credentials | None is made. The sender has no password, link or device |
| Retries | A notice has a transaction id, and its room is imported. Origins merge by date |
| Failures | A restore takes origins and the backup's date back. A worker's restart loses its origins of up to a day, and its view of other servers. A split ends a count with an error, and never with a short answer. `disk`, `servers health` and `notice --all` need every partition |
| Rehearsals | Nothing leaves, but the probe may add one small file to a shared store |
| Size | 32 origins for an account, and 20,000 servers on a worker. A measure costs at most 1,024 samples for a room. The sender of notices is joined to a room for each user |
| Upgrades | The new rows and queries wait for the finalize. An old node shows no free space, and makes `servers health` fail by its name |
| Moves | Synapse's addresses of clients and its rooms of notices are not taken over, so a user may have two such rooms |
