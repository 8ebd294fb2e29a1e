# An event's place decides nothing else

## The problem

A late event is [filed before the earliest hole that is deeper](placing-late-events.md). That is a guess, made for the sake of order. But a place also said who may read shared history,
and whether an event is purged. A new message on an old branch is as shallow as that branch, so a model-run test had one [destroyed](bugs/history/a-new-message-was-purged-on-arrival.md) and
one [shown to a banned user](bugs/history/a-banned-user-read-a-later-message.md), with honest servers only.

## Options

They were weighed on paper, and only the chosen ones were built.

| For readers | Verdict |
|---|---|
| Name the former members in the event's audience | An audience cannot shut out someone who joined later than its place. A new kind of entry needs a format, and access must not wait for the finalize. Search keeps audiences too |
| Date the gap before a join exactly, like the others | A clock that is 80 ms ahead would then misplace the events just before each join. The other gaps allow a minute, so the leak would stay there |
| **A hole draws nothing that is dated after a later departure** | Chosen. It is exact for readers, and misplaces history only for a clock that is ahead by more than that user's whole stay |

Known descendants still overrule that date. An event that they prove older is shown, whatever its author's clock said.

| For purges | Verdict |
|---|---|
| Keep every late event that no purged one is known to cite | One old branch would fetch and list the room's whole purged past |
| Drop whatever a purged event cites | A backdated event that cites an honest one would destroy it |
| Move a new event up as the floor passes it | A listed event never moves, and four indexes name its place |
| **The floor keeps the cutoff, and the event's own date decides** | Chosen |

A floor of format 7 has no cutoff. There an event is old if it is dated no later than one that the purge took. The date of its gap served at first, but [that can be later than the cutoff](bugs/history/an-old-floor-took-a-newer-message.md).

Retention counts an event in a gap from the commit that listed it. A new one in an old gap would so hold up the purge of all that follows. Two things bound that. The gap before a
join draws nothing that is dated over an hour after the join, and fetched history that is dated over a day ahead goes with the next event.

## What it meets

| It meets | Answer |
|---|---|
| Forks | A join that a merge reverts or deletes is a departure, dated no earlier than that join |
| Size | Departures are read from the deltas since the gap, once for a commit, and only if the guess is earlier than the known descendants |
| Upgrades | Only the cutoff is new. A node of 0.6.0 passes over it |
| Moves | An import's floor has no cutoff |

## What is left

A member who leaves a hole, and fills it a lifetime later with an event of that day, holds up retention for another lifetime. Ids are hashes, so he must have made that event in advance.
The other choice was to delete an honest message early.
