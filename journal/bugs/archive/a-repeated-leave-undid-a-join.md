# The leave that a restore repeats undid a later join

Found by the model-run test of recorded requests.

**How it showed.** 300 users had left a room after the moment. Ten joined as soon as the restored server answered, got 200, and were then made to leave.

**Cause.** Each leave was a job that asked only whether its user was in the room.

**Fix.** The restore marks each such membership, and the leave takes the mark away in its own commit, so it happens once. Until then that user's member events in that room get 503.
To let the join win would have kept someone in a closed room from which they had been kicked.

**Cost.** One more lookup for each member event of our users.

**Test.** `tests/known_issues/fixed/rooms/repeated_leave_undoes_a_later_join.py`.
