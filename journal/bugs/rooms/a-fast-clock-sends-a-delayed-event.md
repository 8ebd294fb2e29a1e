# A clock that is ahead sends delayed events early

Found by a model's reading of every use of the clock.

**How it shows.** A server restarts with its clock a day ahead, and sends an event that had an hour to wait.

**Cause.** One machine cannot tell that from a stop of a day.

**What holds.** In a cluster, a store that most nodes outvote goes by their time.

**Tried, and undone.** An event that was over an hour overdue, or dated over an hour ahead, had its dates moved as if no time had passed. A model-run test of that fix found two new faults:

- After a real outage the overdue events waited again, and those that were not yet due overtook them. A room kept the older topic.
- One start under a slow clock overwrote the true date. With the clock put right, the event went two hours early.

Moving all of a user's events would keep their order, but make each late by the length of any long outage. Outages are commoner than wrong clocks, so the dates are believed.

**Fixed for a running process.** Each store holds its clock against the monotonic one, and remembers its last 64 settings with the dates that each has shown. An event is due by the slowest setting that
may have dated it. No row changes, so a jump that is undone leaves no trace, and the events from before a jump keep their order. Every replica watches, so a failover keeps that knowledge, and a restart loses it.
A steady clock for the whole process was not chosen: one that began wrong and was then put right would go on dating new events wrongly.

It costs lateness in two cases. A suspended machine's pause looks like a jump, and so does the correction of a clock that began slow, for events from before the time that it began with.

**Left open: one restart is enough.** A model-run test of that fix restarted one store of three after all clocks had jumped. Once it led, it sent its partitions' events early, since the leader alone judges.
The manual had said that most nodes must start ahead, and now says this. A fix needs the settings to be stored, or handed to a store that starts. `keeping/restarted_store_forgets_a_clock_jump.py` shows the fault.

**Tests.** `fixed/delayed_events/clock_jump_sends_a_delayed_event_early.py` shows the fix. `tests/known_issues/keeping/fast_clock_sends_a_delayed_event_early.py` shows the fault that is left. `outage_reorders_delayed_events.py` and
`slow_clock_sends_a_delayed_event_early.py`, in `tests/known_issues/fixed`, guard against that attempt's.
