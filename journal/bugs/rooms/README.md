# Bugs: rooms

| Bug | Found by | Today |
|---|---|---|
| [A repeated `createRoom` makes a second room](repeated-create-room.md) | Model-run reading of the journal and the docs | Fixed, with a rest |
| [An upgrade lacked a ban that came before its tombstone](upgrade-misses-a-racing-ban.md) | Model-run test of clients | Fixed |
| [`createRoom` got 200 and dropped an invite if the invitee's server failed for a moment](create-room-drops-a-remote-invite.md) | Model-run test of federation | Fixed |
| [The directory showed a deleted alias, even once it named another room](directory-shows-a-deleted-alias.md) | Model-run test of reported bugs | Fixed |
| [A failed upgrade left its sender in a room that nothing pointed to](failed-upgrade-leaves-a-room.md) | Model's reading of the code | Fixed |
| [A repeated import of a room brought back its deleted alias](import-revives-an-alias.md) | Model-run test of the operator's tools | Fixed |
| [An abandoned upgrade put old power levels back](late-upgrade-undoes-a-demotion.md) | Model-run test of the fixes to the client API | Fixed |
| [`createRoom` took another room's alias as canonical](new-room-borrows-an-alias.md) | Model-run test of clients and connectors | Fixed |
| [An admin of an old room could publish its private successor](old-room-publishes-its-successor.md) | Model-run test of the fixes to the client API | Fixed |
| [The walk of a space on another server ended early](remote-space-is-cut-short.md) | Model-run test of reported bugs | Fixed |
| [A repeated upgrade pointed the tombstone at one room and the alias at another](repeated-upgrade.md) | Model-run test of accounts | Fixed |
| [Two imported rooms shared an id](two-imported-rooms-shared-an-id.md) | Model-run test of the operator's tools | Fixed |
| [An upgrade dropped encryption that a merge had deleted, and nio could not read it](upgrade-drops-deleted-encryption.md) | Model-run test of clients | Fixed |
| [An upgrade dropped encryption if that event had been redacted](upgrade-drops-encryption.md) | Model-run test of clients and connectors | Fixed |
| [An upgrade got 200 with the old room still open](upgrade-half-done.md) | Model-run test of accounts | Fixed |
| [After an upgrade to version 12 an admin could displace the creator](upgrade-lets-an-admin-take-over.md) | Model-run test of reported bugs | Fixed |
| [A room that another server had upgraded was replaced again](upgrade-on-two-servers.md) | Model-run test of clients | Fixed |
| [An upgrade raised its maker from level 50 to 100](upgrade-promotes.md) | Model-run test of reported bugs | Fixed |
| [A bridge's delayed event lost its date and was rate-limited](a-bridges-delayed-event-was-a-users.md) | Model-run test of the admin API | Fixed |
| [A claim's reply kept a delayed message's text](a-claims-reply-kept-the-text.md) | Model-run test of the operator's tools | Fixed |
| [A delayed leave landed over a later join](a-delayed-leave-lands-late.md) | Model-run test of connectors | Fixed |
| [A public room was never listed](a-public-room-was-never-listed.md) | Model-run test of overload | Fixed |
| [A refused `send` ended a delayed event](a-refused-send-ended-a-delayed-event.md) | Model-run test of moderation | Fixed |
| [A repeated deletion made a second room of notice](a-repeated-deletion-made-a-second-notice.md) | Model-run test of the admin API | Fixed |
| [A restore revived delayed events](a-restore-revived-delayed-events.md) | Model-run test of connectors | Fixed |
| [The retry of a scheduled event was refused](a-retried-schedule-was-refused.md) | Model-run test of clients | Fixed |
| [A retry revived a cancelled delayed event](a-retry-revived-a-delayed-event.md) | Model-run test of the admin API | Fixed |
| [A suspended user could not redact by `/send`](a-suspended-user-could-not-send-a-redaction.md) | Model-run test of guards | Fixed |
| [An abandoned action undid a restart](an-abandoned-action-undid-a-restart.md) | Model-run test of clients | Fixed |
| [A room's upgrade forgot how long to keep messages](an-upgrade-forgot-the-retention.md) | Model-run test of rooms and moderation | Fixed |
| [Two kinds of invite passed their invitee's block](invites-passed-the-block.md) | Model-run test of clients | Fixed |
| [Overdue delayed events were shuffled](overdue-delayed-events-were-shuffled.md) | Model-run test of connectors | Fixed |
| [A delayed invite held up later events](a-delayed-invite-held-up-later-events.md) | Model-run test of the fixes to delayed events and removal | Fixed |
| [Delayed state failed before the finalize](delayed-state-failed-before-the-finalize.md) | Model-run test of the fixes to delayed events and removal | Fixed |
| [A delayed leave overtook an invite](a-delayed-leave-overtook-an-invite.md) | Model-run test of the second fixes to delayed events | Fixed |
| [A forcing failed every delayed event](a-forcing-failed-every-delayed-event.md) | Model-run test of the fixes to recovery | Fixed |
| [A lost log forgot an earlier loss](a-lost-log-forgot-an-earlier-loss.md) | Model-run test of the fixes to writes and sync | Fixed |
| [A new direct room invited nobody](a-new-direct-room-invited-nobody.md) | Model-run test of the fixes to quotas and retries | Fixed |
| [A new room was one in use](a-new-room-was-one-in-use.md) | Model-run test of the fixes to writes and sync | Fixed |
| [A restored store sent a cancelled event](a-restored-store-sent-a-cancelled-event.md) | Model-run test of the fixes to writes and sync | Fixed |
| [A retry during a stall took effect twice](a-retry-during-a-stall-took-effect-twice.md) | Model-run test of the fixes to writes and sync | Fixed, with a rest |
| [A clock that is ahead sends delayed events early](a-fast-clock-sends-a-delayed-event.md) | Model's reading of every use of the clock | Open |
| [An immediate retry of `createRoom` makes a second room](an-immediate-retry-creates-two-rooms.md) | Model-run test of the fixes to delivery | Open |
| [A retried `createRoom` waited for the partition that its first try drew](a-retry-waited-for-a-dead-partition.md) | Model-run test of the latest fixes | **Undone.** It waits |
| [After two hang-ups, a retried `createRoom` made a second room](a-second-hang-up-made-a-second-room.md) | Model-run test of the latest fixes | Fixed |
| [A retry that had hung up threw the first room away](a-hung-up-retry-threw-a-room-away.md) | Independent test of the last fixes | Fixed |
| [Taking a room over wiped its power levels](a-long-number-wipes-the-power-levels.md) | Model-run test of odd and oversized input | Fixed |
| [A refused takeover gave the level all the same](a-refused-takeover-gave-the-level.md) | Model-run test of accounts | Fixed |
| [A repeated notice undid a leave](a-repeated-notice-undid-a-leave.md) | Model-run test of what users report about other servers | Fixed |
| [A takeover undid another change of the levels](a-takeover-undid-a-change-of-levels.md) | Model-run test of accounts | Fixed |
| [An upgrade was not ordered with its user's writes of the levels](an-upgrade-was-not-ordered-with-the-levels.md) | Model-run test of a record under faults | Fixed |
| [Delayed events that were due kept asking for their turn](due-delayed-events-kept-asking.md) | Model-run test of limits | Fixed |
| [A delayed event that was restarted while it waited in line was a minute late](restarted-delayed-event-was-a-minute-late.md) | Model-run test of lying servers | Fixed |
