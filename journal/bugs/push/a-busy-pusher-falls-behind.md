# The pusher of an account in 3,000 rooms fell minutes behind

Found by playing `tern-lived-in.toml` on 120 cores, with a zone losing power.

## How it showed

As a loss: "the pusher of @sim-0 lacks 5 of the 102 messages" of one room. Pushes took up to 352 s.

The workers' samples point to a backlog. Writes ended at 366 s. From about 402 s a single worker was still pushing, 12 to 20 a second, and it
still was at its last sample, at 463 s. That account is owed about 26 a second. The judge had given up at about 411 s: it waits 30 s for one room of one
pusher, and does not see what that pusher sends of other rooms meanwhile. It then went on for 57 s, and missed nothing else. Whether those five came
in the end was not recorded.

## Cause

A pusher sent one notification at a time, each after a fence, and after a second one if its room had changed meanwhile. The fence is what keeps
a redacted event from being pushed. The command that stores the cursor was suspected too, but it comes only between rounds.

## Fix

| Option | Verdict |
|---|---|
| One fence for a page of events | It would help a single busy room too, but a call could begin after a redaction or a logout. Not built |
| A task for each room | Each would retry by itself against a gateway that is down, and count the day of failures by itself. Not built |
| **Turns, each with the next event of up to 16 rooms** | Chosen. Every call keeps its own fence, and those of a turn are shared. After a failure only one call is retried |

Pages get shorter as more rooms are open, so that a pusher holds 64 events at most.

One account with a pusher was in 200 rooms of eight, which got 120 messages a second for 30 s, and all workers were killed at 8 s. These are debug builds on four
cores of an overloaded machine, in turn. All 2,256 pushes came in each run, so the judge's complaint itself was not reproduced.

| Seconds until pushed | p50 | p99 |
|---|---|---|
| One at a time | 23.3, 24.1, 17.6 | 35.7, 37.2, 30.4 |
| 16 rooms at a time | 1.6, 0.3, 1.2 | 6.8, 3.3, 7.4 |

It has not been played on many machines since. The cost is that one pusher can hold 16 of its gateway's 256 places, where it held one. A single room still went
at one event a turn, [until its calls shared a fence](../../pushing-from-memory.md).

Such a room also held up the pusher's others, since what came during a round waited for all of it. A round now ends after any turn at which another room is due,
and the next carries its backlog on. Each event of a carried backlog is read again before its call. The stored cursor stays at the oldest backlog.

## Test

`another_room_passes_a_backlog_which_still_heeds_a_redaction` holds that last part.
`a_backlog_is_pushed_sixteen_rooms_at_a_time` in `crates/halyard/tests/accounts/push.rs` counts the turns.
`a_backlog_of_many_rooms_outlasts_calls_that_fail_and_a_worker_that_dies` passed before the change too.
