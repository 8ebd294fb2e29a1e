# A crowd's reads in batches

## The problem

[On 360 machines](the-redesign-on-machines.md#all-of-tern-on-360-machines), half of 600,000 devices polled again 55 s after a restart of everything, and the rest took over 180 s. The goal is 30 s.
We first blamed a lack of sharing, since each changed room cost a device three reads. The run's samples, with the code, showed three other things.

| Seen | Cause |
|---|---|
| In the last 80 s hardly anything was written. Yet the stores read 33,000 rooms' changes a second and refused 100,000 reads, while about 1,200 devices a second got through | A device reads all its rooms at once, and a refusal comes sooner than a reply. So one refusal dropped the other reads while they were under way. The stores answered them all the same, and the device began again |
| A store answered 35 loads of rooms a second, after 1.2 s on average | Each claimed a whole round of the store's gate, even one of two users. With many workers, most are small |
| The stores made 14,000 commits a second while the first devices were being loaded | [The hold on messages](devices-first-after-a-restart.md) had 10 s of patience from the first crowd. That crowd was refused because the log was not up yet, and the patience ran out about when it came back |

The causes are from reading, and we reproduced none by itself. Sharing was not the fault: a room's devices on one worker already [share their reads](what-a-worker-shares.md), and a room of 300 members has about one device on each of 120 workers.

## Options

| Option | Verdict |
|---|---|
| A worker that begins to follow a room reads its recent commits, back to its devices' tokens | On paper. It saves little where a room has one device. Stored commits would also need their own code for redactions, erasures and purges |
| The load of a user's rooms brings their changes too | On paper. Each member of a large room would be sent the same changes |
| One query for a room's changes, timeline and receipts | On paper. It leaves a call for each room, and the reads of senders, counts and to-device messages |
| Repeat only the read that was refused | On paper. It ends the waste, but each read stays a lone packet, and a refusal looks like a horizon that has become too old |
| **Any short read of a returning device goes in its partition's next batch** | Built, for format 7 |

A worker has one batch under way for each partition, so batches grow with the backlog, and a store never needs to refuse one. A batch holds encoded queries, each with its own horizon, and the store gives each to the handler of a lone read.
So nothing about an answer's content has changed. A worker lets 1,024 such devices work at once, since 64 would not fill the batches of hundreds of partitions. First syncs stay as they were: they are large, and should get only a fifth of a busy store.
[What a batch meets](devices-first-after-a-restart.md#what-the-hold-and-the-batches-meet) is listed with the hold.

Three smaller changes came with it. A small batch claims only its size at the gate. The hold's patience begins when the worker has the log and its rosters. And a held message waits for 20 s before its 429, where it waited for 5.

## What it gained

**None of the four was timed by itself.** These are single runs on machines. Other changes lie between the two builds, and the first cluster was already far behind when it restarted, so the table overstates the gain.

| All of Tern | 360 machines, before | [370 machines](the-redesign-on-machines.md#again-on-370-machines), after |
|---|---|---|
| Half; 90%; the last device polls again, s | 55; 132; over 180 | 18; 30; **51** |
| Reads of a room's changes | 4.7 million | 0.1 million |
| Reads that the stores refused | Up to 110,000 a second | None |
| Commits a second while most users were loaded | 14,000 | Under 700 |
| Late polls | Not comparable: it collapsed | **3,334** |

**On one machine it gained nothing that we can show.** These are plays of a twelfth of lived-in Tern with 10 rooms each, on 16 cores beside builds. They were not alternated, and the machine's speed varied more than the builds do.

| Build | Half; the last device polls again, s | Slowest write, s | Prompt broke |
|---|---|---|---|
| Before | 13; 23 | 41 | Never |
| Batches, with a wait of 5 s | 16; 25 | 44 | Once |
| The same | 10; 18 | 20 | Never |
| Batches, with a wait of 20 s | 15; 26 | 42 | Never |

There the stores refused no read before either, and a device cost about half a read of a room's changes. We did not play 30 rooms for each account.

## What is left

**On one machine the loads are the whole cost.** The three stores are full until the last device is in, at about 1 ms for each. The profile is flat, and we saw no cheap gain in it.

| Share of the stores' samples | % |
|---|---|
| Users' rooms | 49 |
| Of those points: unread counts; each room's totals; the scan of memberships | 18; 13; 11 |
| Accounts | 12 |
| Catch-ups, in their batches | 5 |

**The slowest write follows from the hold.** A message that is due at the crash waits until the devices are back, and then meets everything else that was saved up. The simulator doubles its pause after each 429, up to 16 s, so we take a write of 40 s
to be some 25 s of the hold and one such pause. Waiting for 20 s was meant to spare it those refusals. It did not in the one play above, where the devices took longer than that.

**On machines, the saved-up messages are now the trouble.** Four devices in five were parked 28 s after the crash. Workers then let their messages through, and for 45 s the stores made 22,000 commits a second, where the peak has 17,000.
Workers and simulators were about 90% busy, and most late polls fell in that time. So did the last loads. Letting the held messages in at a pace is the next thing to try.

**The late poll on one machine is not traced.** It waited for 5.6 s while the last users were being loaded. By the code, a device that a stand-in had answered, and that then came to its owner, had its load put at the back of the queue.
A user whose token is newer than the worker's start is now loaded first. A test shows that, and none of the plays above had it. It may not be the cause: that play loaded only about five more users than it had devices, and one device in fifty is audited.
