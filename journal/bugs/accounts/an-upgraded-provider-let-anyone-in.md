# After an upgrade a provider still opened a closed registration

Found by the model-run test of [the fix before](a-provider-opened-registration.md).

## How it showed

A cluster that 0.4.0 had planned was upgraded. Registration was closed and the plan had no `creates_accounts`, yet a stranger got an account.

## Cause

0.4.0 wrote its default, `creates_accounts = true`, into each node's file. An upgrade does not write those anew.

## Fix

A file that is written from a plan now has one more line of comment. In one that says it is from a plan and lacks that line, `true` counts as not set.
0.4.0 still reads the new files.

## Cost

An old file does not show whether the plan said `true` too. An operator who meant it must apply the plan again. Until then newcomers are turned away
while registration is closed, and the worker logs what to do.

## Test

`tests/known_issues/upgraded/upgraded_provider_still_lets_anyone_in.py`.
