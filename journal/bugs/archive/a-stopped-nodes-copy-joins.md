# A copy of a stopped node joined the server

Found by a model-run test of rehearsals. [The fix for moves in turn](moving-in-turn-stops-the-server.md) caused it.

**How it showed.** One node of three was stopped, and its copy started from a plan with three new addresses. A test message reached the real room.

**Cause.** The first node of a move looks the same, and the node guessed.

**Fix.** The first refused only plans with none of the server's addresses, and left the rest open. [A folder at a new address](../../a-folder-at-a-new-address.md) replaced it.

**Test.** `copy_of_a_stopped_node_joins_the_server.py` and `copy_with_a_real_address_joins.py`.
