# Starved clusters stayed unwell

Found by the fault check, when [all its schedules started together](../../ci-side-by-side.md).

## How it showed

Nine clusters on few cores failed with "store-1 stays unwell", or their clients gave up. The runs below repeated the second, and starts that took
up to 97 s of the 120 that are allowed. None repeated the first message, so that these causes were also its causes is inferred.

## Causes

| Cause | How we knew | Fix |
|---|---|---|
| For each connection, the rig read the machine's whole table of sockets, which had 9,800 lines. That work grows with the square of the clusters | Reading and parsing it were most of a profile of five clusters that started on one core. The nodes' own code was a fifth | One reading serves all connections that were opened before it |
| A starting replica dropped every answer that took over 500 ms, and asked again. Running replicas bear a second | The nodes' logs had "not voting" for over a minute. With answers delayed by 550 ms, a replica had not started after 90 s | Once a round has ended in waiting for peers, a call may take 3 s, while its peer answers pings within one |

The cost, on paper: a waiting replica's call to a silent peer can take 1 s, and to one with a hung disk 3 s, instead of half a second.

## Runs

Faults 1, 4, 7, 8 and 9, flicker 3, and drills 2, 3 and 15 started together on two cores of a busy machine, with 91 nodes. The servers were release builds
**without the replica's fix**, which only its test has run. Every cluster missed time bounds in every run.

| Rig | Nine nodes of each had started, s | Recovered | The last ended, s |
|---|---|---|---|
| As it was | 86 to 97 | 5 of 9 | 331 |
| Fixed | 10 to 12 | 9 of 9 | 236 |
| Fixed | Not noted | 9 of 9 | 261 |
| Fixed | Not noted | 9 of 9 | 224 |

No cluster that recovered broke any other promise. In the first run, the four that gave up also reported exports as missing, which are not awaited after that.
An earlier run of unoptimised servers on three cores, with the old rig, had restarted no node after nearly three minutes, and we stopped it. It was not repeated.

Three of the four gave up on another server's change of keys. Its sender takes only an answer that comes within 4 s, and by the code a repeat waits for the job that is under way
and then for its own. None of those attempts was left hanging.

## Still open

While every answer takes longer than the lease of 350 ms, a group keeps no leader. It recovers by itself once answers are quicker. A longer lease would
[slow every failover](../../starved-leaders.md), and one that adapts was not tried.

## Tests

`a_replica_starts_although_every_answer_to_it_takes_over_half_a_second` failed without the fix. `nobody_leads_while_every_answer_outlasts_the_lease_and_the_group_recovers_afterwards`
asserts what is open. Both are in `crates/base/replica/tests/groups/failover.rs`. A test in `crates/check/src/rig/links.rs` counts the rig's readings.
