# A delayed event is claimed before it is sent

## The problem

A member of a MatrixRTC call schedules their own leave, and restarts its timer every few seconds. The server must send it once if
the restarts stop, whichever machines fail. It must also never send one whose cancellation it has acknowledged. Three parties race:
the client, the timer, and a second timer on a worker that has taken over.

## Options

Only the last was built. The others were rejected on paper, and nothing was timed.

| Where it lives | For | Against |
|---|---|---|
| A worker's memory | A restart costs no commit | Lost with the worker, which leaves ghosts in calls just when clients are cut off |
| The room's partition | Sending and finishing are one commit | A user's limit, list and lock are on another partition, so each needs a second protocol |
| The user's partition, sent when due | No claim | A cancellation is acknowledged while the event is on its way |
| The user's partition, claimed first | Limit, list, lock and cancellation are decided in one turn | Three commits to send one: claim, event, outcome |

The claim is the point of no return. After it any worker may send, any number of times, since the delay's id is the transaction id and
rooms remember those for good. That also gives the sender `unsigned.delay_id` with no new field in a stored event.

A worker keeps no due time. It asks for the claim, and is told how long to wait. So only the store's clock counts, and a restart
needs no message to the worker. It costs one small commit, and at most one claim that changes nothing. Polls are untouched, and a
message pays for one look at its query string.

## What the first design got wrong

- The spec answers a late restart with 409. matrix-js-sdk 43 schedules anew on 404, and by its source abandons the call on 409. So the
  unstable paths keep 404.
- The spec keeps a sent event's content readable. That copy would outlive a redaction, so it is deleted.
- The spec would drop an event that meets the rate limit. A dropped leave is a ghost in the call, so ours waits.
- A refused `send` should leave the event scheduled, but a claim cannot be taken back while another worker may hold it. So `send` first
  tries the draft on the room, and only then claims.

TURN credentials and OpenID tokens store nothing: one is an HMAC, and the other is sealed like sign-on's tickets.

[Sticky events](a-list-of-sticky-events.md) came later. They need a section in both kinds of sync, an index in each room, and delivery to servers that join
later, and half of that would mislead clients that see the feature announced.
