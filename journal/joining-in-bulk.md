# Joining in bulk

**Problem.** The target's world has 2.3 million memberships, 200,000 of them in one room. A room takes its joins in turn,
and on a one-core store they ran at 500 to 800 a second. That room alone would hold up a thousand machines for five
minutes. An operator who moves a community here has the same wait.

The profile of 40,000 joins into one room was flat. Deciding took about half of the leader's thread, and half of that was
point reads. The rest was calls, replication and applying rows.

| Option | Verdict |
|---|---|
| Let concurrent joins share a commit | On paper. Each is still a call, which is the dearest part on small machines, and one refusal must not undo the others |
| **An admin call that joins many users in one commit** | Chosen. It runs the same rules and writes the same events |

| One room, stores of one thread on a busy machine, one run each | Joins/s | CPU of the busiest store |
|---|---|---|
| 40,000 joins by clients, 3 stores | 2,900 | 310 µs a join, with a third of the accounts' reads |
| 56,000 joins, 16 to a commit, 12 stores | 5,100 | 61 µs a join, with a twelfth of them |

The simulator sends 16 at a time. More would move to a thread of low priority, and a thousand such batches waiting for one
room would outlast their callers' ten seconds.
