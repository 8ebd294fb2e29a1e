# Removing a bridge gave its old token an admin's rights

Found by the model-run test of [the fix before](a-bridges-token-became-an-admins.md).

## How it showed

Under 0.4.0 a bridge logged in as Ann. After the upgrade she was made an admin, and that token got 403. Once the bridge was removed, it set Bob's password.

## Cause

A token that does not name its holder was doubted only while a registered bridge's namespace held the user.

## Fix

It is also doubted once any registration has been removed or replaced, since nothing says whom that held. The registry's version counts every change,
so it shows this, also for what happened under 0.4.0. No format changes.

Keeping the old namespaces was the other option. That would wait for the finalize, and miss bridges that are gone already.

## Cost

On such a server every admin whose token is from 0.4.0, Synapse or an unsalted import must log in again, even if no bridge ever held them.

## What is left

A bridge that only Synapse knew leaves no trace in the registry, so a token that it got there is not doubted.

## Test

`a_token_that_a_bridge_may_have_got_is_no_admins` in `crates/halyard/tests/operations/accounts/credentials.rs`, and
`tests/known_issues/upgraded/removed_bridges_old_token_becomes_an_admins.py`.
