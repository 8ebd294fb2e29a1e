# Devices first, after a restart of everything

## The problem

All devices must poll again within 30 s of a restart of everything. A twelfth of lived-in Tern with 30 rooms for each account took **102 s** on a quiet machine, and broke Prompt 85 times.
Its three stores were full throughout. Yet a play starts on the same world, with every device returning to cold workers, in 35 s with all its set-up. The difference is that nobody writes then.

A play with 10 rooms, on cores that builds shared, took 90 s, and showed why.

| Seconds after the restart | 5 to 20 | 20 to 40 | 40 to 70 |
|---|---|---|---|
| Users whose rooms were loaded | 34,000 | 11,600 | Under 200 |
| Workers' other reads of the stores, a second | 2,000 | 6,300 | 8,400 |
| Reads that the stores refused, a second | 120 | 4,500 | 2,600 |

A loaded user hears of each commit through the feed. One who still waits must afterwards read each room that has changed: its changes, timeline, receipts and senders. Element X is then told that the timeline
is limited, and pages through the gap. Those reads slow the loads, and meanwhile more rooms change. The writes had ended at 40 s, and the reads that they had caused went on for another 50.

## Options

| Option | Verdict |
|---|---|
| Cheaper loads, with a row by shard that holds each member's standing and mark | [Not built](rows-by-shard-and-counts-at-once.md). The loads are the smaller part, and what grows with the wait would stay |
| A cold worker keeps every body from its start, whoever it is for | On paper. At Tern's size that is 27 MB a second for each worker, through the relays |
| One query for a changed room in place of four | On paper. It saves calls, but the stores' time was in the rows, and the paging would stay |
| The stores put loads before commands | On paper. Any crowd of loads, as when two workers die, would then stop everybody's writes |
| **A worker that has just started holds messages back while a crowd is being loaded** | Built |

Hardly anything then changes while devices wait, so a device costs its load and little else. A message to devices that cannot poll yet would not have arrived sooner anyway.

The price is that nobody can send in that time, and that typing, receipts and markers are refused. Logins, logouts, keys, state and other servers' transactions are not held.
The hold needs 256 devices that have a token and wait for a load, within a minute of the worker's start. It goes on only while 32 are served in each 3 s, so the users of a dead partition hold up nobody, and it lasts a minute at most.

## What it gained

In one run of `d0aafff0` on a quiet machine, with 10 rooms each, all polled again after 22.5 s. The slowest write took 37 s, since clients that had been refused backed off, and Prompt broke five times, which we have not traced.
That is not the gain of this change alone: the 102 s above were with 30 rooms, the 90 s on a busy machine, and both with dearer workers.

## What the hold and the batches meet

A returning device's reads go to each partition in batches (`ReadBatch`). Neither a batch nor the hold stores anything. This table is from a reading of the code.

| It meets | The hold on messages | A batch of reads |
|---|---|---|
| Forks, readers, removal | It reads no room | Each read keeps its own horizon, and is answered by the same code as a lone one |
| Credentials | A message's token is checked after its wait | The device's session is checked before its rooms are read |
| Retries | A 429 comes before any effect. A held request whose client has hung up is dropped | It only reads. A read that nobody waits for any more is left out |
| Failures | Once under way, it ends when fewer than 32 devices are served in 3 s. A worker that lacks the log or a roster holds for 30 s from its start at most | The error of a call goes to all reads that wait for that partition, and to no others. A token of lost history is answered without batches |
| Size | A message waits for 20 s at most, and none is held later than a minute after the worker's start | A worker has 1,024 such devices at a time, and one batch of up to 256 reads for each partition. The store begins no further read after 50 ms or 256 KiB. A heavy or larger read goes alone |
| Upgrades | It needs no format | Before the finalize each read is a call of its own |

Rehearsals and moves do not apply.

## What a cold start still costs

A load looks at each of a user's rooms, and a user with rules of their own needs one count at each room's first message. Each partition also scans its users once, for its roster.

## Counts of quiet rooms are packed

With 30 rooms for each account, the median worker's heap was 516 MiB for 4,170 devices and as many on standby, and a relay's was 102. The difference is 102 KiB a device, against a goal of 90. With 10 rooms it was 58.
Code in huge pages is not in those figures. It is the file's own pages, which all processes of a machine share: each of 21 nodes had 126 MiB of it mapped, and 3 MiB of files to its own account.

A member's unread counts took 224 bytes in each room. They are now kept encoded in 48 until the room stirs, and again once it is quiet, unless they have threads or rules. By arithmetic that is 10 KiB a device.
