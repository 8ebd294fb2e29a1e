# By default, a disabled person stayed logged in

Found by the model-run test of accounts.

## How it showed

An entry that OpenLDAP had locked for good kept its session. So did a login through a provider that was made before `offline_access` was turned on.

## Cause

The default `filter` passes disabled entries, and nothing ended a login that could not be checked.

## Fix

Halyard reads the attributes by which four kinds of directory mark a disabled entry. A better default `filter` would not do, because a filter that names an
attribute or a rule which the directory lacks is undefined, and so matches nobody. A lockout after wrong passwords does not count, or a stranger could log anyone out.

Once every provider requires `offline_access`, a login without a refresh token gets a soft logout.

## What is left

A session from Synapse or 0.4.0 does not say through which provider it came. Ending all of those would sign out everyone whom a move has brought.

## Test

`disabled_entry_stays_logged_in.py` and `unchecked_login_outlives_offline_access.py` in `tests/known_issues/fixed/accounts`. Only OpenLDAP was run.
