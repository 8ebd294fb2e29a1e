# A token that a bridge got for a user became an admin's

Found by the model-run test of the operator's tools. The docs admitted it.

## How it showed

A bridge logged in as Ann. Once she was made an admin, its token set Bob's password.

## Cause

Only the login asked whether the user was an admin. Afterwards its session was like any other.

## Fix

A token says in one letter whether its owner or a bridge got it. The stored hash covers that letter, and 0.4.0 reads such a token as any other, so it
needs no new format.

An earlier token has no letter. It has no admin's rights while a bridge's namespace holds its user.

Ending every session at a promotion was the other option. That deletes the admin's own devices and keys, and mends no promotion of the past.

## Cost

An admin whom a bridge's namespace holds must log in again after the upgrade.

## Test

`a_bridge_gets_no_admins_rights_from_its_users_and_is_bound_by_their_suspension` in `crates/halyard/tests/scenarios/bridges/acting.rs`, and
`a_token_that_a_bridge_may_have_got_is_no_admins` in `crates/halyard/tests/operations/accounts/credentials.rs`.
