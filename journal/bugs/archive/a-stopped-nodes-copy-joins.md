# A copy of a stopped node joined the server

Found by a model-run test of rehearsals. [The fix for moves in turn](moving-in-turn-stops-the-server.md) caused it.

**How it showed.** One node of three was stopped, and its copy started from a plan with three new addresses. A test message reached the real room.

**Cause.** The first node of a move looks the same, and the node guessed.

**Fix.** It refuses to start, and names the step for each purpose. That holds for snapshots too. It still joins if another node has moved before it, or if it runs in its
original's own folder, or if its plan keeps an address of the server's. Folder and plan are then exactly those of a move, so no node can tell.

**Cost.** A move to new machines in turn takes two edits of the plan.

**Test.** `tests/known_issues/fixed/copy_of_a_stopped_node_joins_the_server.py`. `keeping/copy_with_a_real_address_joins.py` shows the rest.
