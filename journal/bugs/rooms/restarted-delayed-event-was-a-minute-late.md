# A delayed event that was restarted while it waited in line was a minute late

Found by the model-run test of lying servers, in the fix of [events that kept asking](due-delayed-events-kept-asking.md). No release has it.

**How it showed.** Of 30 events that fell due together, five were restarted while they waited. They were sent 56 s late.

**Cause.** The worker of an event that is behind another sleeps for a minute, or until the event is announced. A restart announced only the first that was due.

**Fix.** The restart of an event that was due also announces that event, so its worker learns the new time.

**Left, by reading.** Every commit that changes the line announces its first. Time alone changes it in two cases: a clock goes back, or an invite that was sent early and is still set aside falls due while a
membership or power levels event is about to be claimed. An event can then be up to a minute late.

**Cost.** One more job for such a restart. Restarts before the time have none.

**Test.** `an_event_that_is_restarted_while_it_waits_in_line_is_announced`.
