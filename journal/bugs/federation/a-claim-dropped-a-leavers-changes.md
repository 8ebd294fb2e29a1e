# A claimed state dropped a leaver's ban, encryption and power levels

Found by the model-run test of forks. A member without power sent one message whose parent he withheld. Its claimed state had an admin's leave, and lacked what she had done before.
In room versions 10 and 11 her ban was lifted, the room was no longer encrypted, and it had no power levels. 0.6.0 has this too.

## Cause

The leave was undisputed in the resolution against our tip, so each of her disputed events failed against it.

## Fix

A claim gets [no more than the branch from before its skip](../../states-that-skip.md). One that outruns the skipped change itself is still open.

## Test

`a_claim_that_has_a_parting_and_skips_what_preceded_it_drops_none_of_that`, and `what_was_put_back_into_a_claim_goes_once_its_parents_bear_the_claim_out` for an honest room.
