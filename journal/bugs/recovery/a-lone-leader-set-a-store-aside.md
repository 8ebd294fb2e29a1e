# A store set its database aside for a leader that had no majority

Found by [the seeded check of repairs](../../checking-repairs-at-random.md).

**How it showed.** Three of four stores and the log went back to before a grant. One of them exited, saying that a partition was recovered without it, and set its whole database aside.
That partition was left without a majority, and forcing was refused.

**Cause.** The fourth store had run on in the granted generation. The log knew of no grant, so that generation passed for an operator's. A node gave way if every *other* group could spare it.

**Fix.** The group that left it behind must have a ready majority without it too.

**Test.** `a_replica_keeps_its_database_while_those_that_left_it_behind_have_no_majority` in `crates/base/replica/tests/groups/rivals.rs`.
