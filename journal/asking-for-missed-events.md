# Asking for missed events without end

## The problem

After a join or a loss of history we ask another server for its tips. That stopped after seven days, or when the member in whose name we asked had left. Holes were asked for only a week too.
No answer shows that a split is over, so after a longer one a quiet room stayed wrong.

## Options

| Option | Verdict |
|---|---|
| Stop once a server has answered | It may be on our side of the split |
| Only remove the limit, and keep the growing pause | Few questions, but each room keeps a task on a worker and a line in each minute's list of errands. Every restart asks for all rooms at once |
| **An old errand sleeps in the store, but for one hour of each day** | Chosen. It needs no row and no write: the hour follows from its age and its room's id. A restart asks again for one room in 24 |

Holes cost up to 50 requests to each server, so their period is a week. A room now has one errand, which picks a joined member each time. Servers are shuffled, so dead ones keep no other from its turn.

A server that is down for a room's hour every day never asks for it. Each minute's sweep still reads every errand's row on the store.

## Tests

`tests/known_issues/fixed/history/missed_events_are_asked_for_while_we_stay.py`, and `an_old_errand_is_awake_for_one_hour_in_each_period_for_ever`.
