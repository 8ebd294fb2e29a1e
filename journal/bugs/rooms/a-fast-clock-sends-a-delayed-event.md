# A clock that is ahead sends delayed events early

Found by a model's reading of every use of the clock.

**How it shows.** A server restarts with its clock a day ahead, and sends an event that had an hour to wait.

**Cause.** One machine cannot tell that from a stop of a day.

**What holds.** In a cluster, a store that most nodes outvote goes by their time.

**Tried, and undone.** An event that was over an hour overdue, or dated over an hour ahead, had its dates moved as if no time had passed. A model-run test of that fix found two new faults:

- After a real outage the overdue events waited again, and those that were not yet due overtook them. A room kept the older topic.
- One start under a slow clock overwrote the true date. With the clock put right, the event went two hours early.

Moving all of a user's events would keep their order, but make each late by the length of any long outage. Outages are commoner than wrong clocks, so the dates are believed.

**Tests.** `tests/known_issues/keeping/fast_clock_sends_a_delayed_event_early.py` shows the fault. `outage_reorders_delayed_events.py` and
`slow_clock_sends_a_delayed_event_early.py`, in `tests/known_issues/fixed`, guard against that attempt's.
