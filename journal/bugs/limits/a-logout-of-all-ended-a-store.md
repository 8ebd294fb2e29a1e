# A logout of all devices ended a store

Found by the model-run test of limits.

## How it showed
An account had 160 devices, each with 10,000 one-time keys. Its `/logout/all` took the store from 900 MiB to over 4 GiB, and its tokens still worked after the restart. Deactivating it did the same.

## Cause
Deleting a device deleted each of its keys in the same commit, here 3.2 million rows. Claimed keys leave fingerprints and fallback keys had no bound, so one device alone could have any number.

## Fix
The commit hides the keys, and a job deletes them, at most 256 rows of each table a commit. [The design](../../discarded-keys-are-hidden-by-their-commits.md) has the options.
Every ending passes there: logouts, deletions, a new password, deactivation, a new identity, a move and a restore's amendments.

Two other commands grew with what an account had stored. A claim after a loss of history used up the doubtful keys of every device that it named, and now gives fallback keys once it has used up 10,000.
An acknowledgement deleted any number of to-device messages, and now leaves more than 256 to the job that empties inboxes.

## Cost
A device that had keys takes two more commits to delete. The table and the job are of format 8, so until the finalize the keys are deleted as before.
A logout still keeps an undo copy of each device's row, which the limits bound at 64 MiB.

## Test
`no_end_of_a_device_writes_more_for_more_keys_and_all_are_deleted_later`, `keys_that_await_their_deletion_do_not_touch_a_later_device_of_the_same_id`,
`keys_that_are_discarded_during_a_deletion_are_deleted_too`, `after_a_loss_one_claim_uses_up_a_bounded_number_of_keys_and_gives_none_of_them` and `acknowledging_a_long_inbox_at_once_is_a_small_commit`.
