# The simulator reported Durable and Fresh broken after the loss of a zone

Found by [the plays on 30 machines](../../losing-a-zone-on-machines.md), whose explanations were only inferred. Both kinds of report have now been made on one machine, and there both were the judge's error.
The machines' own records are gone, so the one report of six that was never shown cannot be checked.

Twelve nodes of a release build ran on one or two cores of a busy machine, and a zone was killed after 20 s. Each row is one run.

| Play | Judge | Reports |
|---|---|---|
| 900 devices, at 99% of one core. The other stores are then paused for 135 s | As before | Fresh 116 times. The five shown are typing from 134 s before the request |
| The same for 75 s | As before | None but Prompt |
| The same for 135 s, at 72% | Mended | None but Prompt |
| One pusher is in 3,000 busy rooms, and its gateway takes 400 ms | As before | Durable five times, while pushes came with no gap over 1.5 s |
| The same | Mended | None. The last push came after 177 s |

## Cause
A notice runs out after 120 s, and the judge still demanded it. And the judge gave a pusher up after 30 s without a push for the room that it was looking at,
though a round of all its rooms took longer.

## Fix
A notice is excused only if the answer came 120 s or more after it was sent. A pusher is given up after 30 s without any push. Every message is still demanded.

## Test
`a_typing_notice_is_owed_until_it_may_have_run_out` in `crates/sim/src/checks/tests.rs`. The pusher's wait has only the plays above.
