# Bugs: sync

| Bug | Found by | Today |
|---|---|---|
| [A keyword rule gives no highlight in the unread count](a-keyword-is-not-highlighted.md) | Model-run test of sync | Fixed by [sets](../../push-rules-on-sets-of-events.md) |
| [A user whom a merge removed was never told](a-user-removed-by-a-merge-is-not-told.md) | Model-run test of federation | In part. Shallow sides and missing history are [fixed](../../placing-late-events.md) |
| [Ignored invites hid a real one, and an invite hid the end of a stay](an-invite-hid-what-came-before-it.md) | Model-run test of sync | In part |
| [Counts stop looking back after 5,000 rows](counts-stop-looking-back.md) | Model-run test of sync | Fixed by [sets](../../push-rules-on-sets-of-events.md) |
| [A message that a member may not see counted as unread](a-hidden-message-was-unread.md) | Model-run test of sync | Fixed |
| [A device that was added while its user's invite was on its way was never announced](a-late-invite-hid-a-new-device.md) | Model-run test of clients | Fixed |
| [A late redaction lowered a count, and sync did not say so](a-late-redaction-left-the-count.md) | Model-run test of sync | Fixed |
| [An `is_dm` list missed the leave of a direct chat](a-list-of-direct-chats-missed-a-leave.md) | Model-run test of clients | Fixed |
| [A device that was added while a server's join was on its way was never announced to that server](a-new-device-is-not-told-to-a-newcomer.md) | Model-run test of federation | Fixed |
| [An answer held things that were newer than its token](a-read-is-newer-than-its-token.md) | Model's reading of the code | Fixed |
| [A redaction that crossed our rejoin acted, but was not synced](a-redaction-that-crossed-a-rejoin-was-not-synced.md) | Model's reading of the fixes to federation | Fixed |
| [A rejoined room came to a sliding client without its state](a-rejoined-room-came-without-its-state.md) | Model-run test of clients | Fixed |
| [A leave and a rejoin in one commit hid that user's new device](a-return-in-one-commit-hid-a-device.md) | Model-run test of clients | Fixed |
| [A room that its user left and rejoined between two requests lacked a member that was asked for by id](a-return-lacked-a-named-member.md) | Model-run test of the fixes to sync | Fixed |
| [A sliding client missed a kick that an invite followed](a-sliding-client-missed-a-kick.md) | Model-run test of recorded requests | Fixed |
| [A message kept its text if its sender was kicked while redacting it](a-soft-failed-redaction-was-ignored.md) | Model-run comparison with Synapse | Fixed |
| [An invite to a subscribed room came without `initial`](a-subscribed-invite-was-not-initial.md) | Model-run reading of sliding sync | Fixed |
| [A subscription left a client with an invite that its user had ignored](a-subscription-kept-an-ignored-invite.md) | Property test of sliding sync | Fixed |
| [Someone who had left or was banned was still shown typing](a-typist-had-left.md) | Model-run test of sync | Fixed. **Replaced** by [checking changes](../../typists-are-checked-as-changes-arrive.md) |
| [A redaction that had waited for its key acted, but was not synced](a-waiting-redaction-is-not-synced.md) | Model-run test of federation | Fixed |
| [Redacting an event that never counted lowered a count](an-admitted-event-lowered-a-count.md) | Model-run reading of the fixes | Fixed |
| [The estimate of current state could hide an honest message](an-estimate-hid-a-message.md) | Model's review of [judging a branch in one commit](../../judging-a-branch-in-one-commit.md) | Fixed |
| [A sliding client kept an invite over its knock, though the sender was now ignored](an-ignored-invite-stayed-over-a-knock.md) | Model-run test of the fixes to sync | Fixed |
| [A running device never got an invite from someone who was no longer ignored](an-invite-was-missed-after-unignoring.md) | Model-run test of sync | Fixed |
| [A `pos` of the last release went on counting ignored invites](an-old-pos-counted-ignored-invites.md) | Model-run test of the fixes to sync | Fixed |
| [A thread that began before our join could not be marked read](an-old-thread-stays-unread.md) | Model-run test of clients | Fixed |
| [A user's own state event left their unread count](an-own-state-event-left-the-count.md) | Model-run test of accounts | Fixed |
| [A device that was added while its user's invite seemed withdrawn was never announced](an-undone-withdrawal-hid-a-new-device.md) | Model-run test of clients | Fixed |
| [After a merge deleted `m.room.encryption`, clients heard of no new device](deleted-encryption-hid-new-devices.md) | Model-run test of clients | Fixed |
| [After a purge, a room came into a sliding range without its state](a-purged-room-came-without-its-state.md) | The independent check | Fixed |
| [A ban of what is no user id stopped another member's client from syncing](hero-is-no-user.md) | Model-run test of clients | Fixed |
| [Hidden events cut a timeline short, by how much depending on the worker](hidden-events-cut-a-timeline-short.md) | Property test of sliding sync | Fixed |
| [Hidden replies took a thread and an edit away, and were counted](hidden-replies-took-a-thread-away.md) | Model-run test of accounts | Fixed |
| [An ignored user's invites filled a sliding list, and hid every room](ignored-invites-filled-a-list.md) | Model-run test of clients | Fixed |
| [Leaving an encrypted room read every member of the leaver's far larger ones](leaving-a-room-read-far-larger-ones.md) | Model-run review of [an earlier fix](../accounts/leaving-a-huge-encrypted-room-blocked-the-poll.md) | Fixed |
| [One malformed entry un-ignored everyone in `/messages`](one-bad-ignore-entry.md) | Model-run test of accounts | Fixed |
| [`prev_content` showed state that history visibility hides](prev-content-showed-hidden-state.md) | Model-run test of accounts | Fixed |
| [Two kinds of receipt were in no answer](receipts-were-left-out.md) | Model-run tests of accounts and of sync | Fixed |
| [Past 100 unread threads, two workers gave different counts](thread-count-forgets-unlisted-replies.md) | Model-run test of sync | Fixed |
| [Typing never ended if two of a user's rooms shared a hint](typing-never-ended-in-alike-rooms.md) | Model-run test of sync | Fixed |
| [A merge showed an erased user's name](a-merge-showed-an-erased-name.md) | Model-run test of sync | Fixed |
| [A quiet room was not told its lists](a-quiet-room-was-not-told-its-lists.md) | Model-run test of Fresh | Fixed |
| [An unignore uncovered no sticky event or receipt](an-unignore-uncovered-nothing.md) | Model-run tests of sync and of clients | Fixed |
| [Bundles pushed out a sticky event](bundles-pushed-out-a-sticky-event.md) | Model-run test of the fixes to writes and sync | Fixed |
| [`initial` wiped a banned room's state](initial-wiped-a-banned-rooms-state.md) | Model-run test of clients | Fixed |
| [One member's references refused every sync of another](references-refused-every-sync.md) | Model-run stress test | Fixed |
| [Renewed typing never came](renewed-typing-never-came.md) | Model-run test of Fresh | Fixed, with a rest |
| [Too many keys of state refused every sync](too-many-keys-refused-every-sync.md) | Reading | Fixed, with a rest |
| [A sliding range began at the first room](a-range-began-at-the-first-room.md) | Reading | Fixed |
| [An invite kept a stale `is_dm` and stale lists](an-invite-kept-stale-labels.md) | Reading | Fixed |
| [A restore loses a large filter](a-restore-loses-a-large-filter.md) | Reading | Open |
| [562 alarms on `device_lists.left` were the checker's own](alarms-on-those-who-left.md) | Model-run test of clients | No bug |
| [`/v4/sync` does not count kicks and bans](a-kick-is-not-counted.md) | Reading | Fixed |
| [Unread counts leave out rules beyond a quota, and some old events](rules-beyond-a-quota-are-not-counted.md) | Reading | Open |
| [A standby's copy forgot an acknowledgement](a-copy-forgot-an-acknowledgement.md) | Model-run test of standbys | Fixed |
| [Tags and an ignore list were multiplied](account-data-is-multiplied.md) | Model-run test of the fixes for stored JSON | Fixed |
| [One user's presence delayed everyone](large-presence-data-delays-everyone.md) | Model-run test of odd and oversized input | Fixed |
| [A returning room kept an old receipt](a-returning-room-kept-an-old-receipt.md) | Model-run test of clients | Fixed |
| [Sliding lists were miscounted, misordered and late](sliding-lists-were-miscounted-and-misordered.md) | Model-run test of clients | Fixed |
| [Batches stayed with a slow disk](batches-stayed-with-a-slow-disk.md) | Model-run test of storage | Fixed |
| [One user's reads filled the batches](one-users-reads-filled-the-batches.md) | Model-run test of storage | Fixed |
| [Stuck catch-ups took every place](stuck-catch-ups-took-every-place.md) | Model-run test of standbys | Fixed |
| [An opened room kept an old receipt](an-opened-room-kept-an-old-receipt.md) | Model-run test of reading | Fixed |
| [Each room that a rule named had a copy of all rules](each-muted-room-copied-all-rules.md) | Reading the fix for large push rules | Fixed |
| [First syncs that needed a dead partition kept memory, and invitees' kept places](stuck-first-syncs-kept-memory-and-places.md) | Model-run test of limits | Fixed |
