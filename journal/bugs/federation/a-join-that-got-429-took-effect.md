# A join or an invite that got 429 took effect

Found by the model-run test of limits.

## How it showed

On an overloaded partition, a join of a remote room got 429 after the other server had taken it, and the user ended up in the room.
An invite got 429 after the invitee's server had signed it, and most such invites were never taken back.

## Cause

Each handler of several writes had to turn a later 429 into 503 by itself, and these did not. The invite's withdrawal waited in the
same full line, was refused too, and was not tried again.

## Fix

[Each request counts its effects](../../refused-means-not-done.md). A withdrawal that fails is repeated for up to an hour. It is
still lost if its sync node stops in that time.

## Test

`a_status_tells_the_truth_whichever_write_is_refused` refuses each write of a join and of an invite in turn.
