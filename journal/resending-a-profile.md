# Resending a profile

A room can miss a change of profile in two ways: its member was kicked while the change was on its way and a merge undid the kick, or the room went back in a forced
recovery and the account did not. A script showed each. In both the room shows another name than the account, which is also what a name for one room looks like.

## The rule

Send the profile again, stamped with the position of its change. The room refuses it if the user has written their member event since. This deleted a test of
whether the user was out at the time of the change.

The stamp alone was not enough in two places.

| Case | Why the stamp fails | What decides |
|---|---|---|
| A name for one room came from Synapse | It has no stamp. And a profile that was never changed here had the position of the account's row, which a new password moves | Such a profile has position 0, and is not sent again |
| The log lost commits, and ordered them anew | A change can then lie after a later name for one room | The change has a date, from format 7 on. After a loss it is sent only where the member event is older |

The date also spares a write to each room that has the change already. A change from before format 7 has none, and is not sent again after a loss.
An undone kick goes by the stamp alone. It can replace a name for one room if the log has also reordered the two, or if a store of 0.5.0 still answers for a moved account.
We tried to give it the date too, and took that out again, since no script showed the fault. A forcing moves a change only if no later entry of its partition has recorded
its position. Names stayed in 12 plays with a rolled-back log, also when the change's job was still waiting for a dead partition.

An account that goes back can lose an erasure that its rooms keep. That stays: undoing it would show what a user asked to erase.

## What the date meets

It is the value of a row that each changed profile had already.

| It meets | Answer |
|---|---|
| Forks | An undone kick goes by the stamp, and does not read the date |
| Removal | It is only a time. After a loss a deactivated account leaves its rooms, and its profile is not sent |
| Retries | A change that leaves the profile as it was writes no date |
| Failures | A restore takes the row back to the restored moment |
| Size | One row for each account whose profile has changed |
| Upgrades | It is written from format 7 on |

## Tests

`undone_kick_misses_a_profile_on_its_way.py`, `forcing_parts_a_room_from_an_account.py` with and without `--log`, and
`a_profile_that_was_never_changed_has_no_position_whatever_else_changes`.
