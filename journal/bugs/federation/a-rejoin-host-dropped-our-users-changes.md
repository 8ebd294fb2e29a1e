# A rejoin's host dropped our user's changes

Found by the model-run test of forks, in our own fix of the tips from before a rejoin. The host's state had our user's leave, lacked her ban, encryption and history visibility, and had
another name for one member than we knew. In room versions 10 and 11 all three changes were dropped.

## Cause

The other name was a rival, so we tried a merge against it. Both sides had her leave, so all that she had done lost. All our users have left before a rejoin.

## Fix

Those merges [go back behind the leave](../../states-that-skip.md). If a banned user's change of the levels honestly crossed our user's ban and won, we now uphold our levels until the history is fetched.

## Test

`a_host_that_has_a_parting_and_skips_what_preceded_it_drops_none_of_that`.
