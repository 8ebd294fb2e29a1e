# Messages keep the earlier visibility while a change of it waits for its key

Found by the model-run test of the fixes to federation.

## How it showed

A moderator whose key we lacked set the history to `joined`, and Ann spoke. A user who joined after the key was back read her message. After a change to
`shared`, such a user could not.

## Cause

From reading: only [backfill is held back](bug-an-unchecked-visibility-opened-history.md) under a setting that cannot be checked. When the change gets its
place, the states after it are worked out again, but not who may read their events.

## What is left

No fix has been tried.

## Test

`known_issues/federation/waiting_visibility_opens_live_messages.py` shows it.
