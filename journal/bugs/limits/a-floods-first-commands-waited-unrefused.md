# A flood's first commands waited unrefused

Found by the record's play `overload`, in which twelve rooms keep 3,000 messages under way while eight nodes share one core with eight busy loops.

**How it showed.** The flood's answers had a p99 of 10.7 s, and some were 503.

**Cause.** We had blamed the wait for followers and the log, which no line sees. But nearly all the slow messages were those of the flood's first two seconds. They reached the rooms' lines together, before anything was known of the pace, and passed for a burst.
A line then refused newcomers, but kept what it had: 64 for as long as they took, and the rest for 5 s. That wait also made a store [hand over its lead](../cluster/an-admitted-burst-moved-work.md), which left hundreds of writes in doubt.

**Fix.** A line that refuses newcomers also refuses its last waiters, down to 16, if their turn would come over 3 s after they came. It goes by its last eight turns without the longest, so one slow command costs nobody their place.

| Single runs, on a busy machine | The flood's p99, s | Answers over 5 s | Others' slowest delivery, s |
|---|---|---|---|
| Before | 10.7 | 1,756 | 1.9 |
| Cut down to 64, and no handover for a burst, in a slower build | 4.9, 4.3 | 394, 290 | 2.0, 3.4 |

Most of those that were left had waited over 5 s and been stored, and we infer that they were among the 64. The cut down to 16 came after these runs, and has not been played.

**Cost.** A burst in one room may be refused after 3 s and not 5, if more keeps coming.

**Tests.** `a_flood_that_begins_as_a_burst_is_cut_short_once_it_goes_on`, `a_short_line_that_refuses_is_cut_if_its_commands_are_slow_but_not_after_one_that_was`, and `tests/run record overload --timed`.
