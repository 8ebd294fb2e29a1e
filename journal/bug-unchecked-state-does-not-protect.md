# A room's bans, encryption and history visibility were not in force while their signer gave no key

Found by the model-run test of the fixes to federation.

## How it showed

Carol banned Eve, or hid the history from later members. Bob joined from a server that could not get Carol's key. There Eve could
join, and read what the room kept from her.

## Cause

A join leaves out what it cannot check, since old rooms hold events of servers that are gone. Leaving out a restriction opens the room.

## Fix

Such an event stands in for itself, unchecked: it is in the states and wins in resolution as the checked one would, but it
authorises no other server's event. A claimed state keeps it, and the checked copy replaces it. A ban must cite power levels that we hold and that allow it,
and stands in without its reason, since no redaction reaches it.

Refusing the join instead would close every room whose settings came from a server that is gone. The cost is that the host
of a join can make up such an event, which holds here until that key is set again. It could already leave out any member.

## Test

`bans_and_settings_that_a_join_cannot_check_hold_until_it_can` and `an_unban_that_waited_with_its_omitted_ban_stays` in `crates/halyard/tests/errands.rs`.
