# A clock that is ahead sends delayed events early

Found by a model's reading of every use of the clock.

**How it shows.** A server restarts with its clock a day ahead, and sends an event that had an hour to wait.

**Cause.** One machine cannot tell that from a stop of a day.

**Fix.** It need not. An event that is over an hour overdue, or over a day old, has its dates moved as if no time had passed since its user's last one. So has one that is dated
over an hour ahead. A wrong clock still runs at the right rate, so the delay is then measured. In a cluster, a store that most nodes outvote goes by their time.

**Cost.** After a real stop of that length the event waits up to its delay again. For a call's leave that is seconds. A single server's clock that jumps by less than a day can
still send an event with a long delay early.

**Tests.** `tests/known_issues/fixed/fast_clock_sends_a_delayed_event_early.py` and `a_clock_that_was_set_sends_nothing_early_and_keeps_the_order`.
