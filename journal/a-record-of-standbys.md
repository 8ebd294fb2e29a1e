# A record of standbys

Since 0.5.0 a user's state lives on two sync nodes, work passes a new queue, pushes and transactions are sent from memory, and
there are several new features. Their authors had tested each. This is the check of all of them together, by a model that wrote
none of that code and took the promises from the manual. `tests/run record` repeats it.

## The method

[The recorder](../tests/record/README.md) runs 3 log nodes, 4 stores, 2 relays and 4 sync nodes in three zones, behind the shipped
HAProxy configuration, with a proxy on every link between nodes.

- Twenty devices of ten users sync: with `state_after`, without it, and by sliding sync, with timelines of 1 to 50. Some stay
  behind HAProxy, some choose their own nodes, and one user sleeps for up to 45 s. They lose answers and go back to older tokens.
- About 120 writers send numbered messages, state, account data, receipts, to-device messages, keys, joins and leaves. Many hang up
  after a few milliseconds. Another server forks three rooms. Four users keep logging in and out, and one resets a password by mail.
- After each fault the writers pause. Each room's state and history are then read, and each device syncs from its own token, from
  an old one and from none.
- Every request is written down with its answer, and so is all that reaches the gateway and the other server. The judges read only
  that file.

The earlier recorders judged while they ran, so nobody could show that their judges notice anything. Here `lies.py` falsifies a
record that holds, in 31 ways, and names the rule that must catch each. The first round missed one: a restore that causes no full
resync passed if the device's first sync had begun while the cluster was still starting. That rule now goes by the age of the view.

## The promises

RESULTS

## What broke

BROKE

## The recorder's own mistakes

| It reported | The cause |
|---|---|
| Writes wait for as long as a zone is away | The launcher had left the zones out of the plan, so one "zone" held two replicas of a partition. The stage now checks the status for zones |
| Nodes crash after a forced recovery | The nodes that return exit with 75 to be rebuilt, as the runbook says. Only that exit, after that fault, is excused |
| A stranger's presence is shown | They were remote members of shared rooms. Remote users' presence is no longer judged |

## What it leaves out

- **Scale.** Outside the floods it makes about a hundred requests a second. Its times show that no timer is too long, and say nothing
  about a peak.
- **Resolution.** A forked room's truth is the server's own `/state` and `/members`. A state that is wrong everywhere would pass.
- **Wary**, and **Contained**. The other server is honest, and no play keeps a partition without its majority on purpose.
- Lazy loading, threads, ignored users, sliding windows and `/v4/sync`; bridges, delayed events, purges and OAuth; the archive;
  clock jumps, full or damaged disks, and unsynced writes. [The fault check](fault-check.md) plays those.
- Link previews, presence between servers, search's ranking and paging, pushes' counts, adding an email address by mail, and the
  smaller features such as default rooms, `timestamp_to_event` and notices.
