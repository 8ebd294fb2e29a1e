# An exact estimate

After 5,000 units of resolution work, [a batch](judging-a-branch-in-one-commit.md) was judged by an estimate of current state. A failure was
checked, but a pass was not. So behind 150 tips, a user whose join a crossing change had undone was still heard:
`a_huge_batch_shows_nothing_that_current_state_forbids` showed it.

| Option | Verdict |
|---|---|
| Resolve after every event | On paper. Quadratic: 20,000 resolutions of about 0.35 s |
| Check a pass wherever a failure was checked, that is after any change to another's key | On paper. Each of 20,000 bans would need a resolution |
| Use the estimate only where a resolution must agree with it | Built |

A resolution must agree if all tips hold the same values for the keys that the event is judged by. It must also agree if each event since the
last one only continued its branch: it extends a tip, and is no power levels or join rules. A membership must besides cite current values, follow
every tip's value of its key in both ancestry and time, and take away nothing that a conflicted event rests on. Anything else is resolved, and a batch that
needs too much of that is committed in halves, as before.

A branch of 100 joins, messages and bans needs two resolutions at most. The first version needed 101, since it took a ban to rest on the
membership that it ends. On 600 random histories, a batch that uses the estimate from its first event shows the same events as one that never does.
