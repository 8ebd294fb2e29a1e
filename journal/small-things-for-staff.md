# Small things for staff

A model-run trial with Element Web found that a newcomer could not find colleagues, was in no room, could not set a time zone and could not jump to a date.
Each was built so that it costs nothing while it is unused.

| Feature | Decision | Not chosen |
|---|---|---|
| Names in any order | The term is cut into words. The index of public rooms' members is read by the longest, and the others are checked | |
| Listing everyone | A store scans a partition's accounts into memory, and keeps the list for a hundred times as long as that took | A table of phrases. It needs a migration and a rule for restores, and would be written on servers that never turn the option on |
| Default rooms | The account's own commit leaves a job for each room. The worker sends the rooms with the command, so stores need no setting | Joins by the worker after the registration, which a crash or a dead partition would lose |
| Profile fields | One row for each account, apart from the name and the avatar, which rooms repeat | |
| Jumping to a date | The store halves the timeline by the median date of seven events | A row for each event, on the path of every message |
| Mutual rooms | One page, from the rooms' own lists of memberships | |
| A forced join, and taking a room over | Ordinary events of local members, so the auth rules decide | |
| Our directory for other servers | The clients' page, behind a switch that is off | |

## What they meet

| It meets | What they do |
|---|---|
| Forks | They read current state or the timeline, and keep no copy of either |
| Readers | A date is answered from `/messages`' own walk. Another server gets only an id and a date, and only while it is in the room |
| Removal | A deactivation deletes profile fields. A listed account is checked against its rows, so a deactivation or a lock counts at once |
| Credentials | None is made. The admin's calls need an admin, like the rest of that API |
| Retries | A default room's join is stamped, and is skipped for whoever has ever joined. A profile field is ordered by its key. A repeated forced join changes nothing |
| Failures | The jobs outlive a crash of all stores, which is tested. A restore takes profile fields back, and a later deactivation deletes them again. A partition that does not answer makes a search for people `limited` |
| Rehearsals | Asking other servers for a date goes through the same client as all federation |
| Size | 100 default rooms and 60 KiB of fields. The list of everyone takes memory for each account, until the store restarts |
| Upgrades | Whatever has a new message or row waits for the finalize, which a script checks. An old store takes a term of several words as one |
| Moves | `import-synapse` brings profile fields, and a later pass deletes those that have gone. Imported accounts join no default room |
