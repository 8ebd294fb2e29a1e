# An upgrade lacked a ban that came before its tombstone

Found by the model-run test of clients.

## How it showed

A ban, or a change to invite-only, was acknowledged while an upgrade ran. The banned user then joined the new room.

## Cause

The tombstone expected only the power levels, the alias and the tombstone to be as they were read. A list of keys could not have covered a new ban anyway.

## Fix

The tombstone names the commit as of which the state was read, and the store refuses it if any delta since touches a ban or a type that is carried
over. The upgrade then copies the differences into the same new room and tries again, up to 16 times.

At first it left that room and started again. A room with thousands of bans and a new one every second was then never upgraded, and each
try left an empty room.

## What is left

Catching up was built to end the refusals too, and does not: bans that come faster than a round, which is a read and two commits, still
outlast it. `known_issues/sync/endless_bans_starve_an_upgrade.py` shows that. Two more ways were weighed and not built.

| Way | Costs |
|---|---|
| Copy the last bans after the tombstone | The banned user can join meanwhile, and a ban that the upgrader lacks the power for is lost |
| Keep the new room closed until they are copied | Whoever follows the tombstone at once gets 403, in every upgrade |

## Test

`all_that_was_set_before_an_upgrades_tombstone_is_in_the_new_room` in `crates/halyard/tests/accounts/finding.rs`, and
`an_upgrade_during_bans` in `crates/halyard/tests/panics.rs`.
