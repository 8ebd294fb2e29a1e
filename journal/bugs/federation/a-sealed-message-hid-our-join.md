# A sealed message kept our later events from Synapse

Found by [random honest use](../../playing-honest-use.md), in 1 room of 48, and traced in its graph and traffic.

## How it showed

With all quiet, Synapse lacked the join of one of our users until a third server's user spoke. Meanwhile its users would encrypt to the wrong people.

## Cause

The first guess was that Synapse had dropped the event after a failed fetch, and that a repeat would mend that. But we had sent a later event too, and every request of Synapse's was answered.

Its user had been kicked, and came back by a change of name that crossed the kick. That cited a join which we held only as state, so it [sealed](../../a-dishonest-peer.md#finding-8) the messages that we held.
We left those out of `get_missing_events`, and answered `/event` with 404. Our user's join followed one of them. Synapse places no event without its parents, and asks only its sender for them, so it
dropped the join and all that we sent afterwards.

## Fix

| Option | Verdict |
|---|---|
| Send our tips again | The same fetch fails again, as it did in the trace |
| Do not seal in a public room | An honest race in a closed room would still stop Synapse |
| **Give a sealed message's place without its content** | Chosen. Backfill still leaves it out, so that another server can give it whole. A message that was world-readable is given whole |

The price: an honest server that fetches such a message as a parent may keep the empty copy, and a dishonest one learns its sender and time, as under any hidden history.

## The first guess is a fault too

Synapse does drop an event whose parents it fails once to fetch, and that request may never reach us. So no failed exchange need show on our side. Asking for its tips would cost a request to each server, as
a repeat does, and a repeat of an event that it has costs it nothing. So 30 s after one of our users changes a room's state, our tips are sent once more, by the job that already did that after a fork.

At first that wait put off the merge of a fork which began during it by 30 s, as two tests showed. Such a fork now takes the wait over.

It is done only in rooms with 2 to 32 other servers, since with one no parent is missing. It is not done for messages: it would add a job and a transaction to most messages in quiet rooms.

## Tests

`a_server_that_is_sealed_out_can_still_place_what_follows` and `our_change_of_state_is_sent_once_more_if_a_server_may_lack_its_parents`. With Synapse, `rename_crosses_a_kick` and
`one_fetch_fails_behind_a_join` in `tests/run interop crossings`, which both fail with 0.5.0.
