# Power levels that we had only stored counted as known

Found by the model-run test of forks. A banned moderator wrote power levels by his earlier rights. His server had us fetch them as a message's auth event, or offered them at a first rejoin,
where they were left out. At the next rejoin they gave his puppet the power to lift the ban.

## Cause

An event counted as known if its number was from before the rejoin, and it had not been soft-failed.

## Fix

A membership or power levels count as known only if current state has them, or a value that followed from them. That also covers one that was soft-failed and has counted since.

## Test

`power_levels_that_we_only_stored_give_a_host_no_power`.
