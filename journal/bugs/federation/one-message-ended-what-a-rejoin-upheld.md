# One message ended what a rejoin upheld

Found by the model-run test of dishonest servers. A rejoin's state skipped a ban, which we upheld. The host then sent a message that cited the rejoin and our former tip, and the ban was gone. 0.6.0 has this too.

## Cause

The message ended the former tip, and so the upheld values. Its own state was the usual resolution, in which the skip drops them.

## Fix

While the rejoin's state skips an upheld value, only the rejoin's own history ends the former tips. Putting the value into that state would have parted us from other servers for good after an honest state reset.
Such a room reads all that its rejoin changed at each later change of state.

## Test

The last steps of `a_host_that_has_a_parting_and_skips_what_preceded_it_drops_none_of_that`.
