# Bugs: presence

| Bug | Found by | Today |
|---|---|---|
| [Devices kept an old presence for good](devices-keep-an-old-presence.md) | Model-run tests of presence | Fixed |
| [A device that said `offline` stayed online, and a resumed node brought a user back](gone-users-stay-online.md) | Model-run tests of presence and of users' reports | Fixed |
| [A kicked user's status message was shown to later members](kicked-user-is-shown-to-later-members.md) | Model-run tests of presence | Fixed |
| [A dead partition or a broken link held up everyone's presence](one-fault-holds-up-everyone.md) | Model-run tests of presence | Fixed |
| [Other servers missed presence, and we dropped theirs](other-servers-miss-presence.md) | Model-run test of presence | Fixed |
| [A stored status message reached no sync](status-message-reaches-no-sync.md) | Model-run tests of presence | Fixed |
| [A dead partition held up the presence of live rooms](a-dead-partition-held-up-live-rooms.md) | Model-run test of reading | Fixed |
| [A status message from after a parting was sent](a-message-from-after-a-parting-was-sent.md) | Model-run test of reading | Fixed |
| [A replaced status message came back](a-replaced-message-came-back.md) | Model-run record under faults | Fixed |
