# A moved cluster became a rehearsal if its log restarted

Found by the model-run test of the operator's tools.

**How it showed.** All folders were copied to new addresses, with `new-address move`. The log restarted before the stores were up, and the cluster was
then isolated.

**Cause.** The word was forgotten once the node had joined, but its folder counted as a copy until the stores were there.

**Fix.** The word of a move lasts until the cluster acts as the server.

**Test.** `fixed/archive/move_becomes_a_rehearsal.py`.
