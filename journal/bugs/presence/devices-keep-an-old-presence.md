# Devices kept an old presence for good

Found by the model-run tests of presence, of the clients' record, of users' reports and of weeks of running.

## How it showed

A device went on showing somebody as online after a restart, a move to another node, a week of sleep, a sync with `full_state` or a filter,
ignoring and ceasing to, or once presence was turned off. In a room that crossed 300 members, everybody kept what they had.

## Cause

Each correction was an event that one node kept in memory for a while: a list of leavers, a room's "partings", a place in a queue. The device's
token moved on whether or not it had been given them.

## Fix

The token says at which position of the log the device's picture is true, and whether it is owed a whole one. It moves on only with the answer
that pays. Any node can work out the difference, also with presence off. This also ends three smaller faults: a former member could learn who had
an entry in the table, could be told nothing after a purge, and a remote user who left stayed listed for up to 35 minutes.
[The design](../../presence-from-memberships.md) has more.

## Test

The model in `crates/sync/presence/src/tests/model.rs`, and in `tests/known_issues/fixed/presence` the scripts about a leaver, a week of
sleep, ignoring, 300 members, a purge and turning presence off.
