# A join rule that had been replaced was put back into a true claim

Found by the model-run test of dishonest servers, in our fix for [states that skip](../../states-that-skip.md). Bob opened a room and left. An admin closed it in a gap that nobody could fill, and it stayed open here.

## Cause

A resolution applies the weaker user's join rule last. So the branch from before Bob's leave preferred his rule, and we took the admin's for a skip.

## Fix

Nothing is put back in place of a deeper value whose sender may still set it.

The resolution against the tip before the gap has the same preference, if Bob stays or the room has version 12. That is older than this fix, and is a known issue. To let the later value win there would let a claim displace what we know, which we did not try.

## Test

`a_leavers_value_that_a_true_claim_replaces_is_not_put_back`.
