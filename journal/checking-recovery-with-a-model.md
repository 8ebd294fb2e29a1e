# Checking recovery with a model

## Problem

A starting replica's rules had grown one fix at a time. Its state lay in a phase, a floor, a flag and a local variable, and its report had 13 booleans.
One fault was known only on paper: in a group of five, [a forgotten vote could still count](bugs/recovery/a-forgotten-acknowledgement-counts.md). Seeded schedules
of real nodes had never met it.

## The forgotten vote

A replica that goes on without hearing a peer has the others use up the next term. A silent candidate two terms ahead escaped that.

| Option | Outcome |
|---|---|
| Use up a term far ahead | Rejected. It only makes the fault rarer |
| Grant a real vote only from the term below | Rejected. Using up the next term puts the voter exactly there |
| Always hear every peer | Rejected. Five would then survive no more than three |
| **Enter the term below before granting a pre-vote** | Chosen. No candidate is then more than one term ahead of a majority. It costs a sync only to a voter that is behind |

The same rule made two more changes. A leader that is made to enter a term no longer campaigns without a pre-vote. And the peers first enter the highest
known term, and only then the next.

## The shape

The states are now one enum, and one function without IO leads from each to the next. A test gives that function to `stateright`, inside a sketch of Raft.
A separate model of the rules was rejected, because it could be right while the code is wrong.

| Replicas | Which campaign | Restarts | Last term of a campaign | States | In CI |
|---|---|---|---|---|---|
| 3 | All | 3, of any | 3 | 339,955 | Yes |
| 5 | Three | 1, of one of those | 2 | 218,753 | Yes |
| 5 | Two | 1, of another | 3 | 1,525,697 | No |
| 5 | Two | 2, of any of three | 2 | 2,549,846 | No |

With the floor, the using up of a term or the rule for pre-votes left out, it finds a lost commit or two leaders within 13 steps.

The first version built every report for every step, and needed minutes in a debug build. Remembering the answer to each distinct round made it seconds.

## What it found

A replica that had no leader asked again and lowered its floor, in case the only holder of that entry had lost it. Among five it also did so when the holder
was merely silent. That holder could be the leader, which then committed the entry with the forgotten acknowledgement, while the replica voted for a log
without it. The floor is now lowered only when every voter answers, or those that do have left the floor's term.

## What it left out

Members do not change, a round of asking or of pre-votes is one step, and only one disk at a time is old. So rivals, forcing and founding are covered only by
tests of real nodes. It checks safety, and not that a group comes back.

## Grants, pledges and changes of members

For [going on with one machine dead](going-on-with-one-dead.md) the model gained messages that are held back, disks from any moment, a change of members, forcing, and the log.
A set of all messages in flight was not tried. Instead a run holds back one or two, which arrive at any later time. Without those it finds about as many states as before.

| Has | States in CI | Largest search |
|---|---|---|
| Late messages, and a disk from any moment | 263,283 | 1,201,896 |
| A change of members and a late message | | 1,000,559 |
| Pledges | About 140,000 | 5,506,503 |
| Pledges and a change of members | About 12,000 | 916,989 |
| Grants | 386,641 | 5,630,586 |
| Grants and a change of members | 165,540 | 5,760,403 |
| Forcing, on disks that are not old | 18,207 | |

With any one of 14 safeguards left out, it finds a lost commit or two leaders.

One of the larger searches found a real fault, which an argument on paper had missed. A leader commits a joint membership without C, pledges to C, and then makes a quorum with
the new member. On an old disk it hears only C, who knows of no change. A pledge now names its giver's membership, and counts only once the keeper has that.

## A log that forgets, founding and rivals

A replica that is [ahead of the log](bugs/recovery/a-child-without-its-parents-grant.md) asks for the generation after its own. That rule came after the model, whose log
never went back. Founding and rivals were outside it too. Each of those two got a small model of its own, on the same state machine, since they need
what the first leaves out: empty disks and rounds in several steps, or applied entries and their bytes.

| Has | States in CI | Largest search |
|---|---|---|
| A log that forgets its grants | 235,625 | |
| Founding | 145,962 | |
| Rivals | 210,227 | 1,706,055 |

Seven more safeguards each yield a fault when left out. No code changed, but the first searches failed in four ways.

| Counterexample | Verdict |
|---|---|
| The log forgets a grant. It then orders the commit of a leader that the grant had fenced off, or grants the same generation to an older disk | Real. Each takes all the log's disks going back, a store's too, and a leader that outlives both. By reading, the others' next audit reports the loss. It was [mended later](bugs/recovery/a-log-forgets-a-grant.md) |
| A founder hears B, then A founds, copies its entry to B, and is wiped and restarted, and then the founder hears A | It takes a wipe and a start between two calls that leave together. The model now assumes that away |
| Two old disks elect a leader in a term that a newer disk has used, and that one follows | The model's own fault. We had guessed that doubt only makes replicas wait, and left it out. It is what keeps the newer disk out |
| On old disks a leader writes its opening and crashes. A newer disk returns with another opening of that term and index. The first has not applied its own, so it leaves that to Raft, which sees no difference | Real by the code, and [mended later](bugs/recovery/twin-entries-pass-for-the-same.md). It takes two restarts after the rollback. In the model only openings differ, since its disks forget no applied entry. A fingerprint that named its term would tell |

The log could learn a forgotten generation from the partition's leader. That was not built at first: a replica would take such a grant for a fresh one, and the old leader can speak first.

The log's own doubts, the audit, epochs and splits are still outside the models.

## Searches that had been cut

Four searches had been narrowed for time. Three run again with every test, and found nothing.

| Search | States | CPU time in a debug build |
|---|---|---|
| A pledge across an election | 958,491 | 18 s |
| Two pledges across an election | 507,757 | 15 s |
| A pledge across an election while the members change | 397,069 | 28 s |
| A grant while the members change, with three candidates and a silent log | Not finished, and left out | Stopped after 18 minutes, with no verdict |
