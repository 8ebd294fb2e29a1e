# An invite outlived a deactivation

Found by the model-run test of accounts.

## How it showed

An invite that a sync node had checked, and that reached its room after the invitee's account was closed, stayed open.

## Cause

A deactivation ends the memberships that it finds, and a join looks at the account afterwards, so one of the two sees the other. An invite looked only beforehand.

## Fix

A room leaves the job that checks returned memberships for each new invite of one of our users too.

## Cost

One job, with one read, for each commit that invites our users.

## Test

`fixed/accounts/invite_outlives_a_deactivation.py`.
