# Two entries of one term and index passed for the same

Found by [recovery's model](../../checking-recovery-with-a-model.md#a-log-that-forgets-founding-and-rivals).

## How it showed

All a group's disks went back, and its new leader crashed before it had applied its opening. A newer disk returned with another opening of that term and
index. The two were not seen to be rivals, and each kept its own history.

## Cause

Replicas compared what both had applied, and left the rest for Raft to replace. Raft compares only terms and indexes.

## Fix

They also compare the hash of each entry that both hold and one has not applied. Different entries under one id make them rivals. That takes a new call,
and so format 6. It is made only if there are such entries.

## Tests

In the model, `a_leader_that_crashes_before_it_has_applied_its_opening_is_safe`, and `without_unapplied_entries_a_crashed_leader_passes_for_one_of_another_history`.
