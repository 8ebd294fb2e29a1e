# A beat's commands in one burst

**Problem.** On lived-in data a commit cost the stores 850 to 900 µs, against a floor of about 185. Half of the commits are receipts, markers and
acknowledgements, whose cost is the call. [The plan](warm-shards-one-queue-one-reading.md#4-half-the-cpu) was to fold those, and to decide a batch in one loop.

**Result. The goal of 0.65 cores is missed, and the floor is far off.** What is here takes about a fifth off a store (R), where the plan reckoned on over a third.

On a quiet 32-core machine, a twelfth of lived-in Tern took the stores 1.17, 1.17 and 1.07 cores in `345801ae`, against 1.87, 2.19 and 1.65 in 0.5.0, played in turn.
That is 918, 920 and 847 µs for each of the now fewer commits. The build had the first four changes below and others' work, but still pushed from the stores.

Every other run shared its four cores with compilers, at load averages of 65 to 150. So runs cannot be compared with each other. Where a figure
is a gain, one cluster switched the change on and off every few seconds, and it is the median of those windows. (R) marks what is reckoned from a profile.

| Rig, both with one partition on three stores and the beat held at 20 ms | Commands a second |
|---|---|
| Lived-in: `tern-lived-in.toml --scale 0.03 --rooms 0.33 --age 60`, without typing | 620, and about 700 queries |
| Light: the same mix of writes, with 1,200 devices and no pushers or other servers | 470, and 50 queries |

## Where the time goes

The light rig, with bursts on half of the time, and before the last three changes below and the end of the tasks. It took 810 µs a commit. A store that leads one of three partitions shares each sync among
three times the commits. Merges did not fall into this window. One in the lived-in rig took 12% of 28 s.

| | µs | Floor (R) | The largest single part |
|---|---|---|---|
| Deciding and sealing | 215 | 40 | Messages, at 430 µs each. Hashing is 25 of those |
| The leader's loop, parcels and proposals | 40 | 10 | |
| Sockets, TLS, decoding and sleeping | 180 | 40 | Being woken, 50 |
| Raft's tasks | 80 | 15 | Publishing its metrics, 11 |
| The disk's thread | 120 | 60 | `fdatasync`, 60 |
| Applying and flushing | 100 | 30 | |
| Queries, metrics and the scheduler | 75 | 10 | |
| **All** | **810** | **205** | |

The profile is [as flat as before](a-flat-profile.md), and no function of ours has 2%. Everything takes many times as long as it does in a warm loop: one small
allocation after another was 3 to 4% of a store. So we think that a store mostly waits for memory, its own code included. These machines have no counters to show that.

## What was kept

| Change | Gains by itself | Costs |
|---|---|---|
| In a busy cluster, a worker gathers acknowledgements for 2 s. Commands that tell nobody anything share a commit if they come in a row | 620 commands made 511 commits, where they had made 627. That is 18% fewer records for the log and every worker, and about 5% of a store (R) | A delivered message stays stored for 2 s more, and [other workers do not know of the acknowledgement meanwhile](../docs/inherent-limits.md#the-client-and-bridge-apis) |
| Commands stay in the inbox until just before the beat, and are decided in one burst on one view | 5% of the stores' async threads in the light rig, 268 to 255 ms a second. In the lived-in rig 3%, but that was saturated and so had bursts anyway | A command that needs a thread of its own begins later, and more often misses its beat |
| A command has no task and no channel of its own. The leader's loop writes its reply, as it was encoded | About 2% (R) | A second kind of handler in `base/wire` |
| Copies for readers who lag are swept every 128 commits, and not with each commit that makes one | 0.5% (R) | |
| A cold room's watches take one scan and not two, and a reply in a thread takes none. A room's creators and visibility stay parsed in its memo. Strings in JSON are skipped with `memchr` | About 2.5% (R) | |
| A junction finds its slot in one pass | 0.4% (R), and as many µs on each other node | |
| Once there are beats, a node has Linux map its code in huge pages | In the light rig 6% of the stores' async threads, 276 to 259 ms a second, and 7% of the workers', 335 to 312. Copies in anonymous memory had gained 8% on stores in both rigs, and 9% on lived-in workers | All 124 MiB of code are resident, once for a machine, and each process counts them. The program's address has 9 random bits less |

**A shared commit changes no order.** Any other commit, and any reply that waits for earlier commits, first closes the shared one. So does a second command of one of its owners.
A command does not share if a key of its holds the commit's number, or if its reply is kept. The entry's bytes are as before, so it needs no new format, and 0.5.0 applies it.

| A shared commit meets | |
|---|---|
| Retries | Only commands whose own rows make a repeat harmless can share |
| Failures | It is one commit, and all of its callers get its outcome. A split deals its rows out by their keys, as ever |
| Size | It has at most 64 commands, and counts towards its entry's bytes |
| Forks, readers, removal, credentials, rehearsals, moves | It has no body, and writes the same rows as before |

## What failed, or was not built

| | Result |
|---|---|
| A hash table as the buffer, ordered only when a scan asks (`81ac7180`) | A write took 0.6 µs for 1.3, and a point read less. But the flush then had to sort and to jump about, which took all of that back. Scans also waited for each other. With it two runs decided most commands off the async threads, where two without it had decided none. We think that those waits were taken for the disk's |
| One call for a beat's commands to a store | Not built. The wire already makes one packet of the calls that are ready together, and holding commands at their callers [had gained nothing](a-flat-profile.md#commands-that-wait-at-their-callers). A worker has under one command a beat for each store |
| No boxed closure for a command | It still has that one allocation, since commands of all types wait in one line |
| Followers that apply four entries at once | Not built. It would save about 2% (R), and each read from a follower would wait 30 ms longer |
| Remembering recent request ids, to spare each command a lookup | Not built, for 0.8% (R) |

We had guessed that the tasks and channels were a large part of serving a call. They were 2 points of 22, and the kernel is most of the rest.

## What is left

The log's nodes have the same shape: Raft's tasks are 28% of them, sockets and sleeping 30%, and the disk 16%. Their own machine is under 2%.

The stores took nearly as much at half of the peak, in the first 15 s after a start. One such flat cost is that each worker reads the members of about 36 rooms a second ahead, with a call for each.

Besides such reads, only two things can still take a fifth. One is a longer beat, since Raft, the syncs and the sleeping are paid for each beat. The other is whatever
packs all code alike, such as link-time optimization and [a guided build](a-guided-build.md).
