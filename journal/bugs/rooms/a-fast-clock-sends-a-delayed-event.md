# A clock that is ahead sends delayed events early

Found by a model's reading of every use of the clock.

**How it shows.** A server restarts with its clock a day ahead, and sends an event that had an hour to wait.

**Why it stays.** One machine cannot tell that from a stop of a day, after which the event is overdue and must go at once, or a call keeps a member who has left. Running time would make
every such event late instead. A cluster could compare its nodes' clocks. That was not tried.

**Test.** `tests/known_issues/keeping/fast_clock_sends_a_delayed_event_early.py`.
