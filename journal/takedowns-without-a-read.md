# Takedowns without a read

## The problem

Every report got 404, and so did every command of `synadm`. A takedown must hold on every worker once it is acknowledged, yet a message
[passes no fence](no-fence-before-a-message.md) and [asks no store](a-write-asks-no-store.md). No option below was timed. Each was judged by what it adds to a message.

## Suspension

| Option | Verdict |
|---|---|
| The room's partition checks the sender | It does not hold the account, so each suspension would need a job to every room, and each message a further read |
| A flag in each pass | Every worker pays for every session, and the vouched path gains a case |
| A suspended account has no pass | Chosen. Its requests fall back on the fence and the loaded account, as a locked one's do, and the roll call of a logout does the rest |

The one trap is the repeat after a barred voucher, which checked only that the token was still good. A test pauses a worker across a suspension for that.

The endpoints that stay open are listed, and not those that close. Otherwise each new way to write, as delayed events were, would be a way round.

## Servers

A fence for each of another server's requests would have been simplest, but every remote message would wait for it. The cluster's map reaches every node with no read, but
it is about nodes, and goes to each in heartbeats. So the lists are one row, whose owner is spelt as an account, as the registry of bridges is. Workers drop
their copy when a record names it.

No partition can refuse a denied server for a silent worker, as it refuses a voucher. So a change waits until each licensed worker has answered or is retired. That last
part rests on clocks, unlike a logout: a worker passes the fence after 1.5 s without the log, and is retired after 3 s at the soonest.

## Redacting, and finding files

An index by sender, or of the files in a room, would be a further row for every message, to serve a few calls a day. Both scan instead. A first plan had one job go through
the rooms in turn, but then fresh spam in the second room waits for all the history of the first. Now each room scans itself, newest first, and a step's redactions and cursor are one commit.

A banned user cannot redact. We could have dated their redactions back, which other servers soft-fail, or borrowed any moderator's name. Neither is honest, so the
admin who asks sends them, or they are listed as failures.

## Smaller choices

- A block used to mean "evict at the next step of any purge". With blocks that leave members in, retention would have emptied such rooms, so eviction is now the purge's own flag.
- A download reads its file's mark from a partition. A set of all marks on each worker would spare that, but has no bound. Serving the file when the partition cannot answer would undo a takedown in each outage, so that gets 503.
- Registration tokens were stored as hashes. The API's tools read theirs back, so those are stored as they are. The operator's own still need no more than a hash.
- `synadm user prune-devices` deletes devices whose `last_seen_ts` is old or null. We know only the last login, by which it would have deleted devices in daily use, with their keys. Giving the present kept `--device-id` working, but told an admin who looks into a stolen account that every device was in use. So the field is left out, and that command fails before it deletes anything.
