# Forcing asked a child that no store served

Found by two runs of CI. No release had it.

**How it showed.** Forcing failed with "changed its leader": once before the seal, and once for two minutes under it, after the log's disks were lost.

**Cause.** Inferred from that error and the code. The plan asks each child's leader which rows it has not shed. A child's group can elect a leader although no store serves
it: for a moment after a start, and for as long as the map lacks it. The plan failed, and it is the plan that adds the child to the map.

**Fix.** Only a listed child is asked, until it answers.

**Tests.** `forcing_finds_the_splits_again_when_the_log_is_gone` and `lost_children_are_made_again_although_forcing_dies_after_each_step` meet it only by a race.
