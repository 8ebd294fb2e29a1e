# Fetching a branch

## The problem

After a netsplit one event can arrive with 20,000 unknown ancestors. They must become one commit, without holding up the
room, and an endless chain must cost a bounded amount.

## Where it happens

The sync node that took the transaction does the fetching and checks the signatures. The room only ever sees a finished
batch, and answers either "done" or "these are missing". Fetching inside the room's turn was never an option: a slow peer
would stop the room.

| Finding where to stop | Verdict |
|---|---|
| Offer the batch to the room after each page | On paper. Quadratic, and Synapse's pages are short. |
| Stop at the room's tips | Wrong. A side branch starts from an event that is no longer a tip. |
| Ask any replica which of a page's parents it lacks | Built. One read a page. |

Pages start at 16 events and grow fourfold while they are of use, since a page runs on into history that we hold.

The fetch is a task of its own, which outlives the request. Otherwise a branch that takes longer than the sender's
timeout would be started for ever and never finished.

## The bug that 40 servers found

With four servers the mesh passed. With 40, in each of three runs, a client missed a message that its server had. The
timeline had a gap although nothing had been refused.

We had sent only the room's tips as `earliest_events`. A merge cited one shallow event that we lacked and several deep
ones that we held. The peer walked deepest first and filled the page with history that we had. We took "no progress" to
mean "cannot be had", and fetched state. Requests now also name the parents that we hold, so whatever comes back leads
to something missing. `a_shallow_parent_is_found_behind_deep_history_that_we_have` keeps the case.

## Refused, or out of reach

The two must not be confused. Treating an outage as a refusal loses events for good, because the sender takes our 200
as final. Treating a refusal as an outage blocks that sender for ever. So no answer, 401, 408, 429 and 502 to 504 put
the transaction off, and anything else gives up only the events that needed the answer.

A third server's key is the awkward case, since waiting for it delays a sender that is not at fault. We wait two minutes
and then count that server as dead. Keys are archived in the store, which makes the case rare. We could have asked the
sender for the key, but then any server could forge the events of one that is down; only notaries that the operator
names are asked.

## Two races

Other servers send us a room's events as soon as they have our join, which is before we have its state, and they may
reach another node. A join therefore leaves a mark in the room's partition, and those transactions wait for it.
The mark first lasted five minutes, so a crash during a join would have held up every server in that room for as long.
It is now a 20 s lease that the join renews.

A server that kicks our last user may answer none of our questions afterwards. If the kick's parents cannot be had, we
judge it against our own current state. Dropping it would leave the user in a dead room.

## Large joins

An 80,000-member join is one commit. In one timed run it took 15 s: 4.6 s for the simulated server to answer, 1.3 s to
check the signatures on all cores, and 9.2 s in the store. We had expected signatures to dominate. The first version
built the batch on an async thread, and the slowest write to another room meanwhile took 4.1 s and 0.5 s in two runs.
With that moved off, it took 0.1 s in one run. The machine was too busy for us to be sure that this was the cause.

We did not build partial-state joins. They make a join quick, but sync would have to show a state that is not yet the
room's.
