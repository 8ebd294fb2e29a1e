# A rehearsal's identity

**Problem.** A rehearsal has the server's secret and names, so only addresses kept it away. Each earlier fix compared more of them, and
[two more plans](bugs/archive/a-rehearsal-with-real-addresses-joined.md) got through. One turned the real cluster into a rehearsal.

## Options

Only the last was built.

| Option | |
|---|---|
| Compare a restore's plan with the backup's map | A backup knows no node that was added or moved since. A rehearsal may also have the real addresses on purpose |
| Ask each planned address at the start | A real node that is down returns later, and the real cluster also calls a spare that has one of its addresses |
| Derive a rehearsal's wire secret | A new node cannot know which to use, and a takeover would be a change of secret |
| A flag in the greeting | A node that is down during the takeover would be locked out |
| An id and a flag in the greeting | Chosen. Two nodes refuse each other if their ids differ and either is a rehearsal's |

## The rule

- A restore derives the id from the restored epoch and the plan's log addresses, and `new-address rehearsal` from those addresses. So nodes agree without talking.
- Every restore gives one, so that nodes which were given different flags still meet, and become a rehearsal as before.
- A node without one takes that of the first node that it calls, and refuses a rehearsal's calls until then. It never takes a caller's.
- Each node drops the flag once its cluster acts as the server, and keeps the id.
- The id is checked before the cluster's format is learned. A rehearsal does not send its format to 0.6.0, which would stop on hearing a later one.

## What it meets

| | |
|---|---|
| Upgrades | 0.6.0 names no id, and counts as the first cluster. Servers talk whatever their ids, so they upgrade as before. A rehearsal that 0.6.0 made has no id, and is kept apart only by addresses |
| Failures | The file `address` is now synced. A log that has lost every folder learns the id from the stores |
| Left | A node with no data whose plan has log nodes of both clusters joins whichever answers first. The copy of a lone node, which needs no word, keeps the server's id |
