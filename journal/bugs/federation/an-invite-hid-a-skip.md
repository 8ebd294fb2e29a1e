# An invite hid a claim's skip

Found by the model-run test of dishonest servers, in our fix for [states that skip](../../states-that-skip.md). The liar invited the moderator who had left, and claimed a state with that invite in place of her leave. Her ban and encryption were dropped again.

## Cause

We asked only of a key's last value whether it came after the skipped change. The invite had another sender, and no state of its own.

## Fix

Any value on the way from the cited one to the last may show that.

## Test

`an_invite_for_the_one_who_left_hides_no_skip`.
