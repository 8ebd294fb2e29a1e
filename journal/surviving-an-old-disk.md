# Surviving an old disk

## The problem

Raft assumes that a replica remembers its votes and acknowledgements. One that comes back on an old copy of its disk does
not, and cannot tell. openraft's own documentation calls rejoining in that state unsafe. We reproduced the loss: a write
is held by two replicas, one is rolled back while the other is down, and the rolled-back one votes for the third. With
our two checks removed, that test fails.

## Options

| Option | Verdict |
|---|---|
| Trust the disk | Built, as the mutation above. A leader is elected without the writes. |
| Take a new id at every start, and rejoin as a learner | On paper. Safe, but changing members needs a quorum, so a cluster that restarts whole never comes back. |
| After hearing from the peers, cast no vote until caught up | On paper. Catching up needs a leader. After a whole restart only the longest log counts as caught up, and it cannot get a second vote. |
| After hearing from the peers, vote as if we held the newest log that they report | Built. |

We call that log the floor. A replica refuses a candidate behind its floor, and does not campaign until its own log has
reached it. This is the election rule that it would have applied had it forgotten nothing. Hearing from both peers is not
enough by itself: with only the floor removed, a second test elects a leader that lacks the writes.

The wait happens before Raft is started at all, so no path inside openraft can vote or acknowledge early. We use
openraft's standard leader ids, one leader a term, so that "adopt a term without voting" is a vote for an id that no
replica has.

## Details that the argument needs

- **Reports include what is not yet synced.** A leader sends entries before its own sync ends, and may count an
  acknowledgement from the replica's previous life afterwards.
- **So a floor can vanish**, if its only holder crashes. A replica that has no leader asks again and takes the lower
  floor. Any complete round of answers after its start is as good as the first.
- **Only the newest membership is covered**, both sides of it if it is joint. We always finish a joint membership and
  never take it back; otherwise a replica could hold the new side alone while the old side commits without it.
- **Ids belong to replicas, not nodes.** Each is random, and every call names one. A wiped node, or one that deleted a
  group and is given it again, is a stranger.
- **A wiped node does not count as heard.** Counting it would let a whole restart with one wiped disk go on unaided. But
  if a second disk were old, acknowledged writes would vanish without anyone being told. We wait for an operator.

## Founding

"Found the group if my disk is empty" lets a wiped node start a second history. "Found it if all wanted members are empty"
still does when the map moves a group to three new nodes, or when all three have set damaged databases aside. So the
founder asks every node that could hold the group, and a node with a database set aside never counts as empty.

One gap is left: two founders with different lists of members, if the map changes in the milliseconds between the first
one's questions and its first write.

## Evidence

Seeds 10 to 69 of `tests/groups/schedules.rs` passed: 600 faults drawn from restarts, pauses, one-way cuts, old disks,
wiped disks, whole restarts and moves, with proposals in flight. These tests stop a node by dropping its runtime, which
loses no write that reached the database. Real processes under SIGKILL, with 24 rooms being written, lost none of 9,231
acknowledged messages through kills, pauses, old and wiped disks and a restart of all log and store nodes. Power cuts
came later, in [the fault check](fault-check.md).
