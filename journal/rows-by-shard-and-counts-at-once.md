# Rows by shard, and counts at once

Two reads made a worker's cold start dear for everybody else. The figures are from 0.5.0, in single runs with 31 rooms for each user.

| Read | Cost | Now |
|---|---|---|
| A shard's passes and seats | The first after each election or hour scanned every user's rows on that partition: 0.8 s on the threads that load devices. Then one point read for each key | One range of a table that is ordered by shard. A seat needs no further read |
| The unread counts of quiet rooms | A load left them out to be quick, at 1.06 ms. Ten seconds later the whole load was repeated for them, at 1.2 ms. Until then a quiet room's first message waited for a store | The one load counts every room, so 1.2 ms stand in place of 2.26 by that reckoning, and a first message reads nothing |

Counts were put off to make takeovers quick. A takeover now [loads nobody](warm-shards-one-queue-one-reading.md), so only a restart of everything loads a crowd, and there the sum matters more than the first half.
A user whose own rules change what counts in a room still needs one read at its first message.

[An earlier entry](reading-shards-ahead.md) rejected a stored index, since it adds a row to each login and join and old data lacks it. Both are cheap. Logins and joins are few among the commits.
And a worker has always been able to do with a part of the list, since it reads what is absent when it needs it. So the table may be empty before the finalize and fill in the background,
and no reader has to know whether the migration is done.

**Not built.** The plan had a shard's rows hold each member's standing and mark, so that a load would read no room. A load would then still need each room's totals: a sliding list ranks all of a user's rooms,
and a count needs the tally. Those change with every message, so they cannot lie beside each member. After a restart a device therefore still costs one look at each of its rooms.

| It meets | Answer |
|---|---|
| Forks | A seat follows the member deltas, in their commit, so it follows an undone membership |
| Readers | It is read as of the horizon, and holds no event |
| Removal, credentials | A device's row goes with its session. A pass is checked against the session and the account's lock as it is read |
| Failures | A seat belongs to its room in a split, and a device to its user. A restore that copies a later session lists it |
| Size | One row for each local membership and each device |
| Upgrades | Empty before the finalize, so a user's first write on a worker then asks a store |
| Moves | An import uses the same commands |
