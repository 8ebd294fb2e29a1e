# Delayed events that were due kept asking for their turn

Found by the model-run test of limits.

**How it showed.** 50,000 delayed events of 500 users that fell due together went out at 4 to 130 a second, while the store stayed saturated.

**Cause.** Each event behind another claimed again every second, and each claim read all of its user's events. That was needed only because a restart and an invite that is set aside announced nobody.

**Fix.** Every commit that can change who is first announces that event. The others ask again after a minute, and their claims stop reading at the first event that is before them.

**Cost.** If a clock goes back just as an event becomes first, that can be a minute late.

**Tests.** `events_that_fall_due_together_are_claimed_twice_each`, `the_next_in_line_is_announced_when_the_first_is_restarted_or_set_aside`, and before a release `timed/delayed_events_that_fall_due_together_trickle_out.py`.
