# One background runner

**Problem.** Pushers, errands and the federation sender each worked out which slots were theirs, kept a set of tasks, passed on
announcements and retried. Bridges, retention and delayed events would have made it six copies. The copies had also drifted:

| | Pushers | Errands |
|---|---|---|
| An announcement at the wrong node | Failed behind the fence, and its job tried again | Was accepted, and passed on |
| With no worker up | The job waited | It was dropped, until a sweep |
| One partition down at a take-over | All were listed again each second | Only that one |
| Fair turns | `Places` | Two semaphores and a cache |

The options were weighed on paper.

| Option | Verdict |
|---|---|
| Run all of it as partitions' jobs | A job runs on a store, which has no client for other servers, and must end within moments |
| One table of tasks and cursors for every kind | A pusher's cursor goes with its account in a split, the sender's with its queue, and an errand with its room. One table needs a migration of each, for no gain |
| **Share ownership, announcements, retries and turns, and leave each kind its rows** | Chosen |

Stored tasks took the safer side of each row above. The sender needs only shifts, since it reads a queue once for all its slots.
Jobs stay apart: their owner is a Raft leader, and replies wait for them.

Two things changed for errands. One is dropped at once when its slot moves, as in a crash. A server has two attempts of each kind under way,
where it had two in all.
