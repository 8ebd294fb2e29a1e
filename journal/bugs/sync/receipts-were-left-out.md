# Two kinds of receipt were in no answer

Found by the model-run tests of accounts and of sync.

## How it showed
Bob sent receipts for `main` and for a thread at that thread's root, and only the second was synced. And in a room with over 500 receipts,
a new sliding client got only those for its timeline, so it never showed the others when its user paged back.

## Cause
An `m.receipt` event has one place for a user at an event. The bound of 500 was there to keep first answers small.

## Fix
`/sync` sends as many `m.receipt` events as it takes. Sliding sync has one for a room, so there `main` takes the place: a receipt for a
thread at its root has read nothing of that thread. An unthreaded receipt covers both, and still comes alone.

The bound is gone. A sliding client's first answer for a room now has all its receipts, as that of `/sync` has, at about 60 bytes each.

**Replaced.** That grows with the room's members, and MSC4551 forbids it. A whole room now brings the user's own receipts and those on its timeline.
It also brings those that changed since `pos`, because a list that asks for something else is sent its rooms whole, and would miss them.

## Test
`receipts_for_two_threads_at_one_event_both_come` and `a_room_that_is_new_to_a_sliding_client_has_all_the_receipts_on_its_timeline` in
`crates/sync/worker/tests/sync/counts.rs`.
