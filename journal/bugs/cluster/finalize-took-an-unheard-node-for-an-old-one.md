# `finalize` took a node that was not yet heard for an old one

Found by the tests of kept data, once they finalized. Fixed.

**How it showed.** Now and then, just after a whole restart and `status --wait`, `finalize` said that an upgraded node was not running a release that knows the format.

**Cause.** By reading: the log's leader keeps each node's format in memory, from heartbeats, and refused alike for an old format and for none.

**Fix.** A node that is not yet heard is a passing failure, and the command asks again for 20 s.

**Test.** `a_new_leader_does_not_take_a_node_that_it_has_yet_to_hear_for_an_old_one` in `crates/log/src/map/operator.rs`.
