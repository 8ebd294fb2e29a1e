# A rejoin keeps out a member whom the first stay could not check

Found by the model-run test of the fixes to federation.

## How it showed

Bob joined and left while Dan's server gave no key, and rejoined with the key back. Nothing was said in between. In 14 to 33 of 40 rooms Dan was then
missing from our state, and his messages were refused.

## Cause

From reading: the rejoin's state is taken from its parent, our own leave, which lacks Dan, and not from the host (`store/graph/src/receive.rs`).
Why only some rooms show it is not known.

## What is left

No fix has been tried.

## Test

`known_issues/federation/quick_rejoin_keeps_a_member_out.py` shows it.
