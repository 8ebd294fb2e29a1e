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

## Notifications, uploads in two steps and dehydrated devices

| Feature | Decision | Not chosen |
|---|---|---|
| `/notifications` | The store tries the user's rules on the same sets of alerts that count what is unread, and finds each alert's event by halving the timeline by its tally. Rooms are opened in the order of their last commits, so a first page passes over the quiet ones | A row for each notification, which is a write for each member on the path of every message. Judging events on the worker, which reads a whole room to find one mention |
| Uploads in two steps | The id holds its owner's tag and its end, so reserving stores nothing and needs no limit. The media store's conditional write lets one file in, and the account counts an id once | A table of reservations, which needs a sweep. Deciding by the account's row alone, after which a crash between the count and the file would block the retry |
| Dehydrated devices | An ordinary device without a token, and one row with its data. Keys, inboxes and other servers need nothing new | Deleting messages as they are read, which loses keys if the client fails halfway |

| It meets | Notifications | Reserved addresses | Dehydrated devices |
|---|---|---|---|
| Forks | Follow the timeline, from the user's last join in current state | No room is read | No room is read |
| Readers | Alerts know who may not see them and who is ignored. Each event then passes the check of `/event` | As any file | Only the account's own devices read the inbox |
| Removal | A redaction silences the alert, and a purge deletes it | A file that was taken down cannot be uploaded again | The row goes with its device, and so with a deactivation |
| Credentials | None is made | The id is none, since the upload needs its owner's token | It has no token. Logging out all devices deletes it |
| Retries | A read | A repeat gets 409, and is not counted twice | Ordered by key. A repeat keeps the inbox |
| Failures | It fails if one of the user's partitions does, and is never short in silence | A reservation outlasts a restore | A restore copies the row with its device, but not the later messages or one-time keys |
| Rehearsals | Nothing leaves | As any upload | Other servers are told through the queue |
| Size | 100 a page, from each room's newest 65,536 alerts | Nothing is stored. 32 downloads of one asker wait at a time | One for an account, with 256 KiB of data. Its inbox counts against the senders' quotas |
| Upgrades | After the finalize | After the finalize | After the finalize |
| Moves | Imported rooms have alerts like any other | Synapse's reservations are dropped | Not imported. The client makes a new one |

These are medians of 20 calls in ms, on `halyard serve` at `681b52eb`, on four cores of a very busy machine. The large server is that of
`bench/search.py` with ten million messages, all unread.

| | One room of 100 messages | 30 rooms of the large server | All its 1,000 rooms |
|---|---|---|---|
| 30 notifications | 8 | 102 | 207 |
| Only highlights, of which there are none | 4 | 15 | 222 |
| Reserving and uploading 100 kB | 14 | 12 | 8 |
| Replacing a dehydrated device | 17 | 22 | 111 |
| Previewing a page of 110 kB on the same machine | 10 | 8 | 8 |
| Setting and reading presence | 4, 2 | 10, 6 | 13, 13 |
