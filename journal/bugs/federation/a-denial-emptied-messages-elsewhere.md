# Our denial of a server emptied its messages for the users of third servers

Found by the model-run test of clients. It was a regression of [pruning a denied server's messages](a-denial-rested-on-clocks.md#through-other-servers).

## How it showed

The founder of a room denied a server. A later joiner's server, which denied nobody, fetched history from the founder, and kept that server's messages empty for good. Another member had them whole.

## Cause

We served the pruned copy in backfill. To leave it out was not enough, since a Halyard then asked us for it by its id.

## Fix

Backfill leaves out what a denial has emptied, as it does purged messages. An event that a page leaves out, and that comes pruned by its id, is taken only once no other server has given it.

## What is left

Other software takes the copy that we give by id, or as a missing parent. To withhold that too would have Synapse drop the honest events that follow it. After `undeny`, backfill has the empty copies again.

## Test

`tests/known_issues/fixed/history/denial_empties_messages_elsewhere.py`.
