# Two ways round the quota

Found by the model-run test of the fixes to quotas.

## How it showed

One account's two joins of 9 MB rooms filled a disk that had 60 MiB to spare. 95 to-device messages from one remote user filled three of six stores of 200 MiB.

The model-run test of that first fix also left a regression open: on a half-full disk, mail that had been delivered and deleted got an honest server 429.

## Cause

A remote join and fetched history were charged to nobody. A quota went by the free space of the store that counts it. Nothing was refunded, and nothing bounded many servers together.

## Fix

Each count asks the stores that hold the written partition for their space. What is fetched has [quotas of its own](../../../docs/limits.md#quota), since charging a join to its user's
writes had let one large room silence that user. A large join is counted before its commit, so simultaneous ones see each other. A server is refunded its mail when that is deleted,
and pays only for what a write adds. All that comes from outside must leave a reserve.

A ledger in each partition would put a shared row into every commit. A refusal by the store would block a room's jobs behind one that a server pays for. Neither was built.

The model-run test of this change found five regressions. Four are mended:

| Fault | Now | Test |
|---|---|---|
| A refused fetch looked like the end of history | The reader gets 503 | `quota_ends_history_silently.py` |
| A rejoin paid for state that was held | The advance is a deposit, and the rows are charged | `rejoins_spend_the_quota.py` |
| One tight group of stores stopped all federation | The reserve goes by partition | `tight_trio_stops_all_federation.py` |
| A refused invitee stayed joined on the other server | She leaves | `refused_joiner_stays_joined_there.py` |

The fifth, a branch that did not fit and was downloaded again and again, was [mended later](../federation/an-oversized-branch-is-fetched-again.md).

## Cost

Format 6. Three calls between nodes for each MiB, in the background. A large join waits for those and one commit, and if it is refused the room sees a join and a leave.
An acknowledgement parses its messages. Federation stops up to 256 MiB before a disk is full.

## What is left

Many names can use up what is open to servers, and honest ones are then put off too. Nothing shows that names are one party's. A purge refunds nothing, though it frees space.

Deleted mail stays in Raft's logs for a while: 900 MB of it, all read, left about 320 MB on the disk. With only 150 MB to spare, such traffic still reached the reserve.

## Test

`one_accounts_joins_fill_the_disk.py`, `flood_fills_other_stores.py`, `delivered_mail_silences_its_server.py` and `many_server_names_within_their_quotas_leave_room_for_our_users`.
