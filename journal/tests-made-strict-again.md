# Tests made strict again

| Test | Now |
|---|---|
| The fault check's sliding client | Removes no room by itself |
| The simulator's Prompt | Counts a device's back-off after a 429 again. No overload has been played since |
| `slow_disks_make_no_writer_wander` | Two syncs and 300 ms again, and passes |
| The dealer's tests | Relief within 5 s and under 20 moves afterwards are checked again. **Four checks are not as strict**, since [the dealer changed](dealing-shards-by-delay.md). Shards return only when another worker is late, and then 26 to 35 of 51, where 45 came back unasked. Machines that differ twofold end at 91% busy, where 85% was asked. A new worker is filled in 20 s, not 7.5, and the budget allows 2.5 times the moves that it first did |
| `slow-links` | Holds writes to 2 s again while every link is slow. It has not been played since, and a transaction that fetches parents once took 3.1 s |
| Tests, the fault check and the simulator's set-up | Retries have a bound |
| The simulator's liar | Is banned once a merge has let it in, so Private and Wary are checked to the end. Its memberships must be those of that merge. A knocker also plays a room that was never public |
| The seeded histories' lost places | An event may lose its place only if it fails the very state that it meets, where any state of its delivery used to do. In 150 seeds 193 did, and the reference failed none beside them that was shown |
