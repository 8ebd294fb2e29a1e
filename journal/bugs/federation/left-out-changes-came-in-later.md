# Changes that a rejoin left out came in later

Found by the model-run test of forks. We upheld a demotion, and so left out the demoted user's ban and `world_readable`. Both took effect when an admin next edited the levels, although he stayed demoted.

## Cause

Changes were left out only while some value was upheld, and the edit replaced the only one.

## Fix

A change that came with the rejoin must also pass the memberships and power levels that have been set since. In an honest room where a value was upheld wrongly, such a change can now stay out until the history is fetched.

## Test

`what_an_upheld_demotion_left_out_stays_out_when_the_levels_are_set_again`.
