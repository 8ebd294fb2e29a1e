# A fetched message had the reader's present membership

Found by the model-run test of late history.

## How it showed

Under `invited` visibility, a message from while Bob was only invited had `unsigned.membership` `join`, if it was fetched after he had joined.

## Cause

An audience keeps only what decides who may read. When an event is filed under an earlier commit, any membership that admits as the true one does may stand in for it. The
answer took that for the true one.

## Fix

For a late event the graph is asked, unless the visibility is `joined`, where only a join admits. That mends stored events too, and costs nothing, since the graph was already asked about
every late event of a page.

## Test

`a_fetched_message_has_the_membership_of_its_time_and_not_the_present_one` in `crates/halyard/tests/federation/backfill/reading.rs`.
