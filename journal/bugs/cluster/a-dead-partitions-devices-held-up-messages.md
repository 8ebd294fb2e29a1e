# A dead partition's devices held up everybody's messages

Found by the model-run test of standbys.

**How it showed.** While a partition was dead, a sync node restarted. 300 of that partition's devices kept asking it, and 15 others came online each second. Every message through that node then waited for 20 s and got 429.

**Cause.** The hold after a restart lasted while a crowd was waiting and devices were being served. It did not ask whether those were the same devices.

**Fix.** The hold is gone, and [the cluster's room](../../admission-by-the-clusters-room.md) replaces it. A worker counts as loading only while users who have waited long are being served. That limits messages only if most workers say so, and never below a floor.

**Cost.** If most sync nodes restart while a partition is dead, messages are at the floor for 5 s, and then ramp up.

**Tests.** `tests/known_issues/fixed/containment/dead_partitions_devices_hold_up_messages.py`, and `it_is_loading_only_while_a_crowd_is_being_served_and_soon_after_the_start`.
