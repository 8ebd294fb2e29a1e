# Bugs: bridges

| Bug | Found by | Today |
|---|---|---|
| [A bridge was sent events from after its ban](a-banned-bridge-reads-on.md) | Model-run test of connectors | Fixed |
| [A bridge's undelivered to-device message was deleted](a-bridge-acknowledges-mail-that-it-never-got.md) | Model-run test of connectors | Fixed |
| [A bridge got 403 for the members of its user's room](a-bridge-cannot-list-its-ghosts-room.md) | Model-run test of connectors | Fixed |
| [A bridge that was added again followed the wrong room](a-bridge-follows-a-deleted-alias.md) | Model-run test of connectors | Fixed |
| [A bridge was told that a banned user was typing](a-bridge-is-shown-a-banned-typist.md) | Model-run test of clients | Fixed |
| [A bridge showed a private room's name in the directory](a-bridge-lists-a-private-room.md) | Model-run test of clients | Fixed |
| [A bridge missed devices from before a room was encrypted](a-bridge-misses-devices-when-encryption-starts.md) | Model-run test of clients | Fixed |
| [A bridge let itself into a private room by an alias](a-bridge-names-a-private-room.md) | Model-run test of clients | Fixed |
| [A bridge saw typing in a room that it no longer followed](a-bridge-sees-typing-after-the-alias-went.md) | Model-run test of connectors | Fixed |
| [A forcing repeated a bridge's transaction under a new id](a-forcing-repeats-a-transaction.md) | Model-run test of admins' tools | Fixed |
| [A bridge's directory kept an upgraded room](a-network-keeps-an-upgraded-room.md) | Model-run test of bridges | Fixed |
| [A removed bridge was sent later messages](a-removed-bridge-is-sent-later-messages.md) | Model-run test of clients | Fixed |
| [A removed bridge's parked poll got a later message](a-removed-bridge-reads-by-its-poll.md) | Model-run test of connectors | Fixed |
| [A bridge was not told that a restore dropped its one-time keys](a-restore-drops-a-bridges-keys.md) | Model-run test of connectors | Fixed |
| [A bridge that rejoined was never told of new devices](a-returning-bridge-misses-new-devices.md) | Model-run test of connectors | Fixed |
| [One member's receipts or event types stopped a bridge for good](receipts-swell-a-transaction.md) | Model-run test of admins' tools | Fixed |
| [Redactions swelled a transaction, and stopped a bridge for good](redactions-swell-a-transaction.md) | Model-run test of connectors | Fixed |
| [State that was made whole stayed empty at a bridge](restored-state-stays-empty.md) | Model-run test of admins' tools | Fixed |
| [An upgraded worker sent bridges nothing while a store ran 0.4.0](an-upgraded-worker-stops-a-bridge.md) | Model-run test of the fixes | Fixed |
| [The queue of a bridge that is down outgrew all that it referred to](a-down-bridges-queue-grows.md) | Reading | Fixed |
| [A new courier could overtake the old one](a-new-courier-overtakes-the-old.md) | Reading | Fixed |
| [A restore sends a bridge events again under new ids](a-restore-repeats-events.md) | Reading | Open |
| [A refused registration logged users out](a-refused-registration-logged-users-out.md) | Independent test of the operator's tools | Fixed |
| [A proxy's JSON string swallowed a transaction](a-proxys-json-string-swallowed-a-transaction.md) | Model-run test of connectors | Fixed |
| [A bridge needed the partition of its number](a-bridge-needed-the-partition-of-its-number.md) | Model-run test of containment | Fixed |
| [A proxy's JSON object swallowed a push and a transaction](a-proxys-json-object-swallowed-a-push.md) | Model-run test of connectors | Fixed |
| [A rejection cast doubt on every later push](a-rejection-cast-doubt-on-every-push.md) | A model-run test of the day's fixes | Fixed |
