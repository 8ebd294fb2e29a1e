# An event that was passed on without its content stayed empty

Found by a model's review of [what peers are trusted with](../../a-dishonest-peer.md#finding-5).

## How it showed

A server passed on a third server's message without its content, while that server could not be asked. The author then sent it whole, and
it stayed `{}`.

## Cause

An event that we held was never looked at again.

## Fix

A copy that passes its hash replaces one that does not, in the graph and in history. A reply joins its thread, a key of current state is
synced again, and a version 10 redaction gets its target back and takes effect. An honest author keeps sending until we have answered, so
no job asks for the copy.

State in force or a redaction from before our join stays pruned. It may have been rightly redacted by an event that we never get, and its author could
undo that. A message from then [is restored](../history/a-message-that-crossed-a-leave-was-hidden.md).

## What is left

A device that has synced the empty message is not sent it again: an event comes once, and clients drop a second with its id. Holding the
empty one back would not do. It looks like a rightly redacted one, and once a child is shown it could no longer be synced at all. Whoever
passes it on can send a child with it. From then on there are three choices: sync it empty, never sync it, or sync it after its descendant, and each
breaks a promise. `/messages` has the content.

| Instead | Why not |
|---|---|
| Hold back its descendants too, until the author answers | Take an author that is gone for good, and a message that was rightly redacted by an event which we have not got. We see the very same, and the room would stop for ever |
| Hold them for a time | The author can be out of reach for longer. It is asked for 5 s already |
| Send `limited` with the event again | The event comes twice, and a client that keeps its timeline drops the second |
| Make up an edit that carries the content | No user sent it, and it is no event of the room |

So sync never repeats it. Since honest splits turned out to cause this too, [the next sync is `limited`](../history/a-change-behind-a-device-told-nobody.md).

## Test

`crates/store/rooms/tests/rooms/originals.rs`.
