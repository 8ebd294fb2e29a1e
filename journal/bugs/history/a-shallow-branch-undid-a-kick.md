# A kicked user read a later message of a shallow branch

Found by the model-run test of late history.

## How it showed

Under `joined` visibility, the quiet side of a split wrote a message two seconds after Bob's kick. It was fetched as history, and its parent could not be had. Bob got it from `/event`,
though that side had never heard of him.

## Cause

For an event on a claimed state, a membership is what our own state held at its date. For history, a value also had to be less deep, so that an old event with a late date is opened to no
later joiner. That passed over the kick, which was deeper, and stopped at the join before it.

## Fix

History is judged by dates alone and by dates with depth, and the more closed answer counts. That holds for the visibility, and for what other servers are served, too. The author's
confirmation still opens a message that crossed a leave. Cost: a second walk back through one key, for history on a claim.

## Test

`a_shallow_branch_shows_a_kicked_user_nothing_that_was_written_after_the_kick` in `crates/store/rooms/tests/rooms/readers.rs`.
