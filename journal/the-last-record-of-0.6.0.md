# The last record of 0.6.0

[The first record](a-record-of-standbys.md) was made before the release's last fixes. This one repeats it on the release's build, `43cc795b`. It
was made by a model that wrote none of the code but three small fixes [below](#what-reading-found).

**No answer was wrong in any run. Every promise held except Fair's bounds on time**, which [a known issue](../docs/known-issues.md#delays)
already excepts: on starved nodes, a flood waits where it should be refused at once, and delays others beyond 2 s.

## What the list of promises lacked

The first record's list was compared with today's manual. The recorder gained these, and `lies.py` three lies for the first two.

| The manual says | The recorder now |
|---|---|
| A preview is of its own page, and never of a closed address | Asks for pages of its own web site at an open and a closed address, directly and through a redirect |
| Redacted text is neither pushed nor sent to another server | Requires that none arrives over 3 s after the redaction's acknowledgement |
| A retry has no second effect, even in an overload | Repeats one flooded message in ten until it is admitted |
| After a restart, messages are held back and devices read in batches | Plays `crowd`: 400 old tokens wait at one sync node. In a trial, that node alone refused typing, so the hold was reached |
| A sync node that was long away copies its users anew | Plays `long_absence`. Where the logs were kept, they show that copy after all six absences |

`docs/promises.md` did not mention logouts, or where the features' own guarantees are. Now it does.

## Every run

All ran one at a time with `--timed`, on 8 of 32 cores at the usual priority, while CI ran on the same machine. Together they
recorded 807,000 requests. The upgrade began from the real 0.5.0, `05357ff1`.

| Play | Seed | Verdict |
|---|---|---|
| `nodes` | 1, 2 | Held |
| `upgrade` | 1, 2 | Held |
| `storms` | 1, 2 | Held, with the known issue expected and seen |
| `recoveries` | 1, 2 | Held |
| `cut_zone` three times, and `cut_sync` | 2 | Held. It was played to trace [a slow write](#two-slow-writes) |
| `lies` | 1 | **Failed.** Its record held, but the judges caught only 33 of 34 lies. It was not played again |

**The missed lie** empties the first search that found something. That search was in the room where users come and go, and there the judge required
only that nothing hidden is found. Told on each of the 63 such searches in turn, the lie was caught for all 48 in other rooms, and for none of the 15 in that
room. So the fault is the judge's, and shows by chance in about one play in four. A stricter judge also demands the message if its reader has stayed in the room
since it was sent. It held for all 505 searches that it applies to in the five records that were kept, and caught the lie in each. It is the judge now.

## The verdicts

| Promise | Checks | Verdict |
|---|---|---|
| Durable | 167,000 | Kept |
| Once | 199,000 | Kept. Acknowledgements of to-device messages before a finalize are a known issue, and are not judged |
| Never late | 283,000 | Kept |
| Exact | 147,000 | Kept |
| Fresh | 669,000 | Kept |
| Monotonic | 208,000 | Kept |
| Ordered | 471,000 | Kept |
| Private | 1,130,000 | Kept |
| Fair: what is admitted is stored once, and what is refused never | 424,000 | Kept, with 159,000 refusals |
| Fair: the excess is refused at once, and others are not delayed beyond 2 s | | **Broken**: [times](#times) |
| Prompt, Takeover | 29 faults | Kept |
| Writes resume | 4 deaths | Kept |
| Keeps polls | 2 restarts | Kept |
| Recovers | 94 faults | Kept |
| Restore, Forced recovery | 303 earlier tokens | Kept |
| Credentials, with resets by mail | 32,000 | Kept |
| Push, Federation | 98,000 | Kept |
| Search | 3,500 | Kept |
| Presence | 19,000 | Kept |
| Previews | 1,060 | Kept |
| `/notifications`, dehydrated devices, uploads in two steps | 1,400 | Kept |
| Upgrades | 2 plays | Kept: forward, back, forward and finalized |

## Times

These are for seeds 1 and 2, at about a hundred requests a second. They show that no timer is too long, and say nothing about a peak.

| Fault | The slowest delivery, s | The slowest message's acknowledgement, s |
|---|---|---|
| None | 0.08, 0.06 | 0.03, 0.01 |
| A rolling restart | 0.11, 0.13 | 0.13, 0.02 |
| A sync node is killed | 0.09, 0.06 | 0.03, 0.01 |
| A sync node is paused | 0.81, 0.48 | 0.68, 0.56 |
| A sync node is cut off | 1.13, 1.70 | 0.60, 1.39 |
| The log's leader is killed | 0.07, 0.08 | 0.38, 0.38 |
| A partition's leader is killed | 0.07, 0.06 | 0.09, 0.19 |
| A leader is paused | 0.16, 0.06 | 0.12, 0.27 |
| A relay is killed | 0.07, 0.08 | 0.02, 0.01 |
| A zone is killed | 0.13, 0.06 | 0.20, 0.11 |
| A zone is paused | 0.54, 0.62 | 0.33, 0.03 |
| A zone is cut off | 1.56, 1.77 | 4.54, 0.03 |

In an overload the stores and sync nodes share one core with eight busy loops, while 3,000 messages are under way. The first record had no refusal for twelve rooms, and half
of those messages took over 3 s.

| The flood is of | Refused | The median refusal, s | The flood's p99, s | Others' slowest delivery, s |
|---|---|---|---|---|
| Twelve rooms | 63%, 63% | 0.59, 0.52 | 5.04, 5.90 | 3.17, 3.48 |
| One room | 94%, 94% | 0.44, 0.63 | 4.36, 2.88 | 1.33, 2.01 |

The known issue's test expects a p99 over 5 s for twelve rooms. That was only just so, and the test may fail on a quieter machine because the fault shows less.

### Two slow writes

One message took 10.2 s in `long_absence`. Its client hung up on HAProxy, and sent its retry straight to the node that was cut off, which gave 503 after 10 s.
The 4.54 s above probably came about in the same way, but that record was not kept. In three further cuts of a zone, HAProxy ended each waiting message within 1.7 s, while a request
that went straight to a cut-off node waited for 4.5 s or until the cut ended. The 4.5 s are the cost of [waiting out a stall](tests-that-failed-by-chance.md).

### Bounds that were not judged

- Fair's 2 s and its refusals "at once", on a machine that has only the flood to bear. CI shared the starved core.
- Prompt when a sync node is paused or cut off, or several nodes fail in turn. The rule leaves those out. The slowest such delivery took 1.99 s.
- Presence's 5 s and 30 s, the hold's 20 s and 60 s after a restart, and the archive's 10 s. No rule times them.

## What reading found

| Fault | Shown by | Now |
|---|---|---|
| A change through the admin API could get 429 after its first writes | With full partitions, a user's name was changed, the picture was not, and the answer was 429 | It gets 503. `refusals.rs` tries each write |
| `halyard admin restore \| head` aborted halfway | `closed_output_cuts_a_restore_short.py` | The output is dropped, and the command finishes. The first fix left the log, whose library panics when it reports a closed standard error |
| A filter for `lsm_tree`'s advice on its cache also hid its warning that old files cannot be deleted | Its source: both come from one module | Only that advice is dropped |

No wrong answer was found by reading a room's line and the gate, the planner, the hold after a restart, messages under a licence, the wait for a stalled log, the batched reads or the
relays' search through a failover. The reading of the second check for redactions missed a fault in bridges' sticky events, which another reader found.
Its fix, `47736dd0`, came after this build, and the recorder has no bridge.

A 503 for a request that was refused halfway is still each handler's own duty, and only three are tested. One rule for all would note a request's first write, and turn any later 429 into 503.

[What the first record leaves out](a-record-of-standbys.md#what-it-leaves-out) is still left out, except for previews.
