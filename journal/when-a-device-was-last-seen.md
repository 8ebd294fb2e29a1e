# When a device was last seen

`last_seen_ts` was the last login. Element shows it as "Last activity", and after 90 days advises removing the device. The spec lets it lag by minutes.

| Option | Cost at 600,000 devices, by arithmetic | |
|---|---|---|
| Leave the field out | None | matrix-nio then cannot list devices |
| A commit for each request | 20,000 commits a second for idle polls alone | |
| A commit for each device every ten minutes | 1,000 a second | A large part of the peak's writes |
| One commit for many devices | The same rows | A commit has one owner, which splits rely on |
| The worker remembers, and tells the store seldom | 13 a second | Chosen |

A device's own `/devices` goes to the worker that serves its user, which adds what it remembers to what is stored. The store is told between 1 and 24 hours after a device was first
seen, at a random time, so a restart causes no crowd. No benchmark runs that long, so none shows those commits.

Each request reads the clock and one of a million marks, which says whether its token was looked at in this period of five minutes. Only otherwise does it take a lock. With 262,144 marks,
17% of 50,000 tokens would share one and take the lock more often. With these it is 5%.

The admin API still has no `last_seen_ts`. Scripts delete devices by it, and every device's is its login until it has been noted once.

| It meets | Answer |
|---|---|
| Forks, readers, rehearsals | It is no part of a room, only its user is shown it, and it does not leave the cluster |
| Removal, credentials | The row goes with its device, and a note for a device that is gone writes nothing. Only a good token is seen |
| Retries | A date moves only forward, unless the stored one is in the future |
| Failures | A note that fails is tried in the next minute. A worker that stops loses up to a day. A restore takes the row back. No answer is older than the login |
| Size | One row for each device. A worker holds those that it saw in the last day |
| Upgrades | Before format 7 nothing is stored, and a worker only remembers |
| Moves | Synapse's date arrives as that of the login |
