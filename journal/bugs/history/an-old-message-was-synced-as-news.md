# An old message was synced as news behind a lagging server

Found by the model-run test of late history.

## How it showed

A server that was a few events behind wrote on a message from before our join, before anyone had scrolled back. That old message was synced, counted as unread, and was listed after its own child for good.

## Cause

The walk for missing parents takes one event of history. What was written before our join was kept from sync, unless news in the same commit built on it. But any server may build on any old event.

## Fix

It stays news only if it cannot be an ancestor of our join, because no missing event could lie between the two. Any other is filed before the join's hole, like fetched history.

Cost: a message of the other side of a split, which was written before our join and is at least two less deep, is now only in `/messages`. It was already so when it came by itself.

## Test

`parents_precede_children_whichever_old_events_lagging_servers_build_on` in `crates/store/rooms/tests/rooms/random_gaps.rs`, and `an_old_message_is_no_news_when_a_lagging_server_builds_on_it` in
`crates/halyard/tests/federation/backfill/order.rs`.

The random test also found old redactions out of order, in 2 of 30 seeds: one that erased a held event was always synced. Now that [late erasures are announced](a-late-redaction-reached-no-device.md), that is done only
if its target was synced.

Of 400 seeds, one then showed a fault of this fix. A state event of the other side of a split had come as news, and a later message of that side was taken for history, and so preceded it. An event whose state has such
news is no ancestor of our join either, and stays news (`an_old_event_that_news_builds_on_stays_news_if_its_state_has_news`).

## What is left

That message is still misplaced if nothing builds on it. Taking a claimed state as proof there would let any server replay old events as news. And seed 120 has an event come as news while a hole of our stay,
which leads to it, has not been fetched yet. Only fetching before listing would settle these two. That was not built, since a hole that nobody fills would then delay every transaction with a shallow event.
