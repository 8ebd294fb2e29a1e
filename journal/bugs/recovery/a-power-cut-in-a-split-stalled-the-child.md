# A power cut during a split stalled the child's users for 10 s

Found by a model-run test under random faults.

**How it showed.** Every node was killed as a split began. The status was soon in order, and messages that needed the child took 10 s more.

**Cause.** Inferred from the code and the logs. The log's first ordinary reign listed the newborn child as unproven, and waiting requests got that frontier. The child was then proven and took
a commit. It refused those reads as unavailable, so the worker repeated them as of the same frontier.

**Fix.** If the log is sure of the partition by now, the refusal is the one that makes a reader take a new frontier.

**Test.** The script `power_cut_in_a_split_stalls_the_child.py`.
