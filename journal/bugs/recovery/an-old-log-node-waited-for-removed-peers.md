# A log node on a snapshot waited for peers that were removed

Found by reading, and shown by the model-run test of the fixes to recovery.

**How it showed.** Both other log nodes were replaced, and the first went back to a snapshot with its old file. It waited for the two removed nodes for good.

**Cause.** It asked only the nodes that its disk and its file named.

**Fix.** The leader greets each voter that has not answered it for 3 s. A waiting replica that has a history also asks the nodes of which it hears in that way, and judges their answers
like any others. One with no history does not, since a replaced cluster could then draw in a node that was just restored.

**Test.** The script `old_log_node_waits_for_removed_peers.py`.
