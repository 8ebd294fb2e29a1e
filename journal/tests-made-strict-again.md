# Tests made strict again

| Test | Now |
|---|---|
| The fault check's sliding client | Removes no room by itself |
| The simulator's Prompt | Counts a device's back-off after a 429 again. It has since [broken in overload](bugs/cluster/stalls-on-240-machines.md), and held within a machine's means |
| `slow_disks_make_no_writer_wander` | Two syncs and 300 ms again, and passes |
| The dealer's tests | Relief within 5 s and under 20 moves afterwards are checked again. So is the filling of a new worker, in 7 s where 7.5 were asked. Three checks were replaced, as below, and two of those [came back](dealing-by-delay-and-time-busy.md) |
| `slow-links` | Holds writes to 2 s again while every link is slow. **It fails**: [a transaction that fetches parents takes 3 s](bugs/cluster/slow-links-delay-a-fetch.md) |
| Tests, the fault check and the simulator's set-up | Retries have a bound |
| The simulator's liar | Is banned once a merge has let it in, so Private and Wary are checked to the end. Its memberships must be those of that merge. A knocker also plays a room that was never public |
| The seeded histories' lost places | An event may lose its place only if it fails the very state that it meets, where any state of its delivery used to do. In 150 seeds 193 did, and the reference failed none beside them that was shown |

## The dealer's replaced checks

The first two came from a model in which a worker reported exactly how much room it had. [Real workers cannot](dealing-shards-by-delay.md):
one that is at ease reads 1 to 3 ms, whatever its room. We tried to meet both from the delay alone, in the tests' model of 80 workers.

| The old check | Built, and undone | Why it failed |
|---|---|---|
| Eight workers that are well again hold 45 shards each within 15 s, unasked | Fill one whose last four delays are under a fraction of the median | At 0.35 or less none was filled. At 0.4 two were, after 74 needless moves while they were still slow, where 20 are allowed. All eight were at 0.6, after 937 |
| The same | Give back as soon as a worker with over its share is late beside the least delayed | It helped those that were well. Where they were still slow, a rise in load caused 1,100 to 1,900 moves in five minutes, not 130 to 390, and about three times the delay |
| Machines that differ twofold are under 85% busy after 20 s | Late from 10, 12 or 15 ms, and at twice the peers' delay | They still ended at 87 to 88%, and the check of a relief within 5 s, with few moves, failed |

| Now checked | Against the old check |
|---|---|
| Those eight hold 45 each within 25 s of a load that needs them. If they are still slow, a rise in load starts no flapping | It asks for the same share, on five seeds for one, but only when it is needed, and 10 s later |
| Those machines' worst delay is under 30 ms after the same 20 s, and they are under 92% busy | It bounds what users feel. 85% busy is 13 ms in the model, so this is a lower bar |
| Moves keep to 307 and ten a second, and that lasts for a second tenth that slows 20 s after the first | The old bound, of four a second, fails this on every seed. It also left a tenth of 77 real workers late for a minute |

## A second reading

| The change | As strict as before? | Now |
|---|---|---|
| The rig waits for a pause to act | Yes, but it overlooked a thread that waits for the disk, which was its reason | It waits for that too |
| The recording bridge decides first, and answers a repeat | Yes. Every attempt is still recorded and judged | |
| No assertion on three writers | Yes. That rule is gone | It is checked that a quiet cluster has no beats |
| Patience replaced the cap on delays | No. It lost that ten devices are no crowd, and that the effect ends | Both are checked |
| The old guide's test became the importer's | No. It lost taken names, bridges' users, erasure, and that a closed account stays closed | All are checked |
| A move may show a soft-failed state event by its id | The comparison is new. The difference was not in the guide | It is |
| An aged world's unaudited devices resume from tokens | Yes. Their state was never judged | |
| The forcing drill waits for the log | Yes, with the schedule that forces old stores | |
| The chart's client repeats a cut request | No. It bore any number | At most as many as there are workers |
| A banned moderator's redactions | Yes, but for a message from after the ban | That is back |

## After 0.4.0

| Test | Now |
|---|---|
| The fault check's settings | Any empty value, or any with a dot, counted as unset. Only a device's empty name does now, and a display name that is the account's own |
| The beat of a thousand nodes | Is played at 2,000 commits a second again, beside 2,600, and passes |
| The smallest cluster's p99 | Is played for 4 s again, beside 20. In 4 s one of its four seeds has 30 ms where the limit is 29. A test asserts just that, as a known issue |
| `m.room.aliases`, against Synapse | Synapse shows none, so nothing was checked. Halyard must now show exactly those that Synapse accepts from a member. Their content is still not compared |
| Hidden state after a move | Its content in `/state` is compared. That Halyard also serves it by id is still left out, and is in the guide |
| The simulator's stalls, and its lost slices | Stalls count against the server again when it plays alone. With several slices both are still excused: a test of the fleet pauses one on purpose |
| A fleet's copied world | Still loses its `origin`, so no run at scale meets the repairs after a loss |

The fault check also has a [side load](../docs/testing.md#running-the-check) now. On release 0.4.0 it found known bugs in its first two runs: a bridge was sent a message from
after its kick, a restore sent a cancelled delayed event, and another a second time, an abandoned rename landed late, and a login by OAuth was ended before its logout.

Models' second readings of the later changes found these looser:

| Test | What passed | Now |
|---|---|---|
| The fault check's `follows_late_parent` | Any number of `limited` timelines after a late parent | One for each reader and child |
| `random_repairs.py` | A status that foretold a refusal wrongly | It fails |
| `test_a_refresh_leaves_messages_as_cheap_as_they_were` | A fence from a session's third refresh on | Only the first may cost one |
| `steady_costs` | Any number of checks of joins in the first 30 s | They count as in the next 30 s |
| `restore_ignores_what_the_archive_knows.py` | A new account's lost device | It is checked again |
| The simulator's remote server | It repeats a transaction after 202, which hides a needless 202 or a lost spool from the fault check | The fault check's servers go on without a repeat after half the 202s, and judge those writes as any other. A 202 outside a loss of a majority breaks Contained, which CI does not judge. A change of keys is still repeated, but for one test, and so is all in tests without faults |
| `a_leader_that_was_only_asleep_during_a_forced_recovery_gives_up_its_disk` | A node that always stops twice | Traced: it did so in 8 of 36 plays, each time because a peer was still catching up. The test waits for both peers, and allows a second stop only if the first took the half second after which their answers are given up |
| `a_push_is_passed_over_only_if_it_has_failed_for_a_day_and_its_gateway_works` | A later failure that does not get a whole day again | It is checked again, and fails if the count is not reset |

### Two more commits

A model that had written neither read `24f686c7` and `79bebd74`.

| The change | As strict as before? |
|---|---|
| The check takes a name for acknowledged only if the page says so, and fails on a form with a complaint | Stricter. It now repeats a 503 or 429 from the sign-in, as from everything else. No test meets that 429 |
| New keys in an outage are also played without a repeat | Stricter. The earlier form is unchanged |
| The simulator repeats after 202 at most 600 times | Stricter than before that commit |
| `change_crosses_a_closing` also requires that Bob is out at Ann's server | Stricter: the result must be true for Halyard and for Synapse, and no control needs it to be false |
| The script of a forgotten key can also lose its list | Yes. Without that flag it is unchanged |

### Recovery's larger searches

The ten that are ignored were added so, and had never run in CI. All ten pass on `77c87710`, with 23 million states. The smallest but one now runs in CI, for 25 s of CPU.
The others would add some 20 minutes in a debug build.

One search that CI had before `88a1a1c9` is still narrower there: a grant during a move with three candidates has no silent log. With one, it had not ended after ten minutes.
It is among the ignored ones now, and has not been run to its end since.

### The last changes

A model that had written none of them read each change to a test from `77c87710` to `1b9e2a71`.

| It found looser | Now |
|---|---|
| Two scripts that waited 20 s for 40, and 60 s for 20 | As they were |
| The judge of typing excused any room after a wider filter | Only a room that is not in the answer |
| A repeat after 202 had a new transaction id | It keeps its id |
| The scripts' client repeats a 503 "out of touch with the log", which two scripts had counted as a fault | Those two do not repeat it |
| `briefly_paused_worker_sends_redacted_text.py` counted a late round as clean, and counts only the paused worker | It plays until six rounds count. The other worker is still left out. The original form held when it was played again |
| `retry_elsewhere_creates_two_rooms.py` warms the second worker first | Still so. Without that it held in its one play |
| `merge_brings_emptied_state_back.py` sets the topic after the room's creation | Still so |
| The sleeping leader no longer wakes while a peer catches up | Still so |

Three later changes had no second reader. `a_limited_sync_is_made_whole_between_its_two_tokens` required that filling a passed hole leaves the sync unchanged, which was
[the fault](bugs/history/a-hole-was-filled-in-silence.md). It now requires a new gap, with all events behind it. And the client of `tests/run interop` waits out a 429.
`test_a_refresh_leaves_messages_as_cheap_as_they_were` failed once because a refresh cost no fence at all. That a read of its shard came just then is inferred. It now allows that,
and requires that the replaced token gets 401.

## After 0.5.0

| Test | Now |
|---|---|
| `retry_elsewhere_creates_two_rooms.py` | Is also played at a worker that has not served the user, and holds |
| `merge_brings_emptied_state_back.py` | Is also played with the topic from the room's creation, and holds |
| `briefly_paused_worker_sends_redacted_text.py` | Counts both workers before a release, where no worker is starved. It held in its one play |
| The sleeping leader | A second test wakes it at once. That may stop twice only if a peer was still catching up |
| `a_grant_and_a_change_with_a_silent_log` | Was run to its end, optimized: 16,012,411 states in 281 s, all safe. It runs before a release, with the other ignored tests |
| The time bounds, Keeps polls and Contained | Are judged before a release, in every ordeal |

These are still looser: the two tests that assert a missed time, the dealer's third check, the fault check's repeat of a change of keys after 202, the stalls
that several slices excuse, a fleet's lost `origin`, and two comparisons with Synapse.

## CI's own load

CI refused `77c87710` for two tests that had passed on a quicker machine. Its record kept neither's error.

| Test | Cause | Now |
|---|---|---|
| `a_write_arrives_once_and_whole_wherever_its_store_crashes` | It failed after 205 s, and the simulator's clients give up after 180. Unoptimized, it took 186 s on two shared cores, and gave up so on one. That CI's run did the same is inferred | The tests' build is optimized. It takes 48 s on one shared core |
| `absence_ends_with_an_invite.py` | A registration in its set-up was refused. Some 45 starts on starved cores did not repeat that, so a passing 503 is inferred | The scripts' client repeats that, as the other suites' clients did already |

On a fresh machine, 0.4.0 and the next release were also compiled while the tests ran. The first is now built before them, and the second gives way to them. What failed is printed last.

## Before 0.6.0

A model that had written none of them read the changes to tests that had been called looser, or had had no second reader.

| Change | Now |
|---|---|
| Uneven workers could be 40 to 73% busy, where it had been 50 to 68 | Each worker's figure is pinned within two points. The slowest stays at 71%, since only a worker over 65% loses share. That is the design's cost |
| A full leader was 50 ms late and not 15, when it had to choose a voter with room | Both are played. At 15 ms it has two leads, since with one it now rightly keeps it |
| A slow worker holds what it held, where it had held less | Stays. It is an exact comparison for the new rule, by which speed moves no standby |
| A worker that answers without pause may make a write wait 60 ms, and not 0 | Stays. Its model now does work. `a_stall_leaves_no_wait_behind_on_a_node_with_nothing_to_do` keeps the 0 for the old case |
| A parked poll takes 760 bytes and not 752 | Stays looser. Presence needs the pointer |
| `full_archive_never_expires.py` skips two lines of the status | As strict. One line is in every status, and is skipped only while it counts seconds. The other follows from the script's own jumps of the clock. Expiry is judged by the files |
| `refusals.rs` replaces two scripts that made a real overload | Stricter in what it asserts, and each of three statuses must occur. No test now reaches those two refusals through a real overload |
| `resumed_worker_sends_redacted_text.py` pauses only while the sender rests | Narrower: a pause between the last check and the write is no longer played, and no program could pass it. A new script holds requests up after their first check |
| A relay may take 1.1 times the share of the busiest stores, where it was 1.5 times the mean | Looser for that seed, and it adds that every relay takes part. Stores are not divided, so no rule could do better |
| Two scripts of presence wait for 60 polls, and not for 6 and 8 s | Looser in time. The crate's tests hold the bound on a paused clock |
