# The status advised starting nodes that ran, or a forcing that was refused

Found by a model-run test of random rollbacks, and by [the seeded check](../../checking-repairs-at-random.md).

**How it showed.** Stores went back to copies from before a split or a move, which left a partition one copy. The status said to start two stores that were up, or to force recovery. That was rightly refused.

**Cause.** The advice followed from the names that replicas waited for, and from nothing else.

**Fix.** The status makes forcing's own check, and prints its refusal in place of the command. It says when an awaited node runs without the copy that is needed.

**Cost.** While a group waits or history is lost, the status asks the stores about every partition that has no leader. `--json` does not.

**Test.** `random_repairs.py` judges the status after each refusal.
