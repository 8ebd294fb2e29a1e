# A typist in a dead partition's room held up all typing

Found by the model-run test of pushes, bridges and other servers.

**How it showed.** While one user typed in such a room, typing from all other rooms reached other servers 11 to 20 s late, and a bridge got 3 of 20 notices.

**Cause.** Both senders took a batch of notices, read something about each room, and waited for all of those reads before the next batch.

**Fix.** For other servers, each partition has its own batch under way, so a room's notices stay in order. A bridge's courier goes on while it reads whether the bridge follows a room. It keeps that room's later changes until the answer,
and does not remember an answer that a record has put in doubt meanwhile.

**Cost.** Notices of different partitions no longer share a call to their destination's owner. Beyond 4,096 waiting notices of one partition, further ones are lost, as they were for all together.

**Tests.** [`typist_in_a_dead_room_holds_up_all_typing.py`](../../../tests/known_issues/fixed/containment/typist_in_a_dead_room_holds_up_all_typing.py) and `a_room_that_is_being_read_holds_up_only_its_own_notices`.
