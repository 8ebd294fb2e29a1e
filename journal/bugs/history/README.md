# Bugs: history

| Bug | Found by | Today |
|---|---|---|
| [A borrowed state picked the readers](a-borrowed-state-picked-readers.md) | `tests/run interop honest` | Fixed |
| [A redaction that crossed our rejoin is not fetched, if a message follows it](a-crossed-redaction-behind-a-message-is-not-fetched.md) | Model-run test of the fixes to federation | Fixed, by [another rule](../../placing-late-events.md) |
| [The tip before a gap can undo what happened in the gap](a-stale-tip-before-a-gap.md) | Model's review of [claimed state](../../claimed-state.md) | Open |
| [A dishonest author can keep his message from a new member](an-author-picks-his-readers.md) | Model's review of [claimed state](../../claimed-state.md) | Open |
| [History behind a missing key is out of order](history-behind-a-missing-key-is-out-of-order.md) | Model-run test of federation | Fixed, by [another rule](../../placing-late-events.md) |
| [Redacted text stays in the data folder](redacted-text-stays-on-disk.md) | Model-run reading of the journal and the docs | Fixed by [erasure](../../erasure-by-replacing-files.md) |
| [A moderator's redaction erased nothing if their demotion reached us first](a-demotion-overtakes-a-redaction.md) | Model-run test of the fixes to federation | Fixed, by [another rule](../../redactions-that-cross.md) |
| [A member's first stay is listed before the room's creation](a-first-stay-is-listed-before-the-start.md) | Model-run test of the fixes to federation | Fixed, by [another rule](../../placing-late-events.md) |
| [A history visibility that had waited opened messages when it returned](a-returning-visibility-opened-messages.md) | Model-run test of the fixes to federation | In part |
| [Messages kept the earlier visibility after a change of it had waited for its key](a-waiting-visibility-opens-live-messages.md) | Model-run test of the fixes to federation | **Replaced** by [hidden nodes](../../events-that-wait-for-a-key-are-nodes.md) |
| [An ancestor can be listed on the wrong side of a gap](an-ancestor-comes-late.md) | Model's review of [judging a branch in one commit](../../judging-a-branch-in-one-commit.md) | In part. The order of history is [fixed](../../placing-late-events.md) |
| [A join that was backdated to a public time opened a closed room's messages](backdated-join-reads-history.md) | Model-run test of federation | In part |
| [A server that was put out was sent a redaction without its target](a-bare-redaction-named-no-target.md) | Model-run test of clients | Fixed |
| [A broken link let redacted text go to another server](a-broken-link-sends-redacted-text.md) | Model-run test of recorded requests | Fixed |
| [A user's own decline or ban opened the state of a hidden time](a-decline-opened-hidden-state.md) | Model-run tests of sync and of accounts | Fixed |
| [A redaction is held back with history whose visibility cannot be checked](a-held-back-redaction-erases-nothing.md) | Model-run test of the fixes to federation | Fixed |
| [A message from the other side of a split was listed before the room's creation](a-late-event-was-listed-before-the-start.md) | Model-run test of clients | Fixed, by [another rule](../../placing-late-events.md) |
| [Someone who had left could speak and redact by dating it before our join](a-leaver-speaks-and-redacts.md) | Model-run test of the fixes to the graph | Fixed |
| [A member who came back could not page to a message that crossed their leave](a-message-that-crossed-a-leave-was-hidden.md) | `tests/run interop honest` | Fixed |
| [A neighbour's join through another server put a member's messages out of order](a-neighbours-join-scrambles-messages.md) | Model-run test with real clients | Fixed |
| [Any member could empty the unchecked state that a joining server gets](a-powerless-redaction-pruned-state.md) | Model's reading of the code | Fixed |
| [History stayed empty because the server that had it whole was slow once](a-slow-founder-left-history-empty.md) | Model-run test of the fixes to federation | Fixed |
| [A message that waited for a key was listed after its descendants](a-waiting-message-is-listed-last.md) | Model-run test of the fixes to the graph | Fixed |
| [A redaction that overtook its target was never listed](an-early-redaction-was-not-listed.md) | Model-run test of sync | Fixed, by [another rule](../../placing-late-events.md) |
| [An event whose history was refused got a 200 and was dropped](an-event-without-history-is-dropped.md) | `tests/run interop honest` | Fixed |
| [A room that an earlier release had joined kept two bugs of history](an-old-room-replayed-its-history.md) | Model-run test of the operator's tools | Fixed, by [another rule](../../placing-late-events.md) |
| [A visibility setting that could not be checked opened history](an-unchecked-visibility-opened-history.md) | Model-run test of federation | Fixed |
| [A server whose join was undone got the history before that join without its content](an-undone-join-emptied-shared-history.md) | Model-run test of clients and other servers | Fixed |
| [Backfill asked the same eight servers, although they were gone](backfill-asked-the-same-eight-servers.md) | Model-run test of clients | Fixed |
| [Backfill ended where a page's oldest event was hidden](backfill-ends-at-a-redaction.md) | Model-run test of federation | Fixed |
| [Backfill never fetched the short side of a healed split](backfill-skips-a-side-branch.md) | Model-run test of federation | Fixed |
| [A gap behind a hidden event was forgotten](gap-behind-a-hidden-event.md) | Model-run test of sync | Fixed |
| [History ended at the newest event of a server that is gone](history-ends-at-a-dead-server.md) | Model-run test of clients and other servers | Fixed |
| [A message that crossed a join replayed the room's history as new](history-replayed-after-a-join.md) | Model-run test of federation | Fixed |
| [A message from before our join was hidden because its sender had left](history-soft-failed-after-a-join.md) | Model-written test of random honest use | Fixed |
| [History that was passed over in a key outage never came](passed-over-history-never-came.md) | Model-run test of federation | Fixed |
| [A server that was down was sent the text of an event that had been redacted meanwhile](redacted-text-is-sent-to-a-peer.md) | Model-run test of recorded requests | Fixed |
| [In version 10, a redaction made while a server was away never acted there](redaction-missed-while-away.md) | Model-run test of federation | Fixed |
| [A redaction that rewrote over 64 MiB never committed](redaction-outgrows-an-entry.md) | Model-run test of stress | Fixed |
| [A server could read state that began and ended while history was hidden from it](state-at-a-hidden-event.md) | Model-run test of the fixes to federation | Fixed |
| [Two overlapping joins lost all history before them](two-joins-lose-history.md) | Model-run test of federation | Fixed |
| [A redaction that waits for its target outlasts a demotion](a-waiting-redaction-outlasts-a-demotion.md) | Model's review of [what a departed server reads](../../what-a-departed-server-reads.md) | Ruled out |
| [A purged redaction's reason was still served](a-purged-reason-was-quoted.md) | Model-run test of moderation and that of the operator's tools | Fixed |
| [A purged room kept a late message](a-purged-room-kept-a-late-message.md) | Model-run test of the admin API | Fixed |
| [A slow clock purged new messages](a-slow-clock-purged-new-messages.md) | Model-run test of the operator's tools | Fixed, with a rest |
| [An edit outlived its purged message](an-edit-outlived-its-message.md) | Model-run test of clients | Fixed |
| [`redact` read only the timeline](redact-read-only-the-timeline.md) | Model-run test of moderation and that of the operator's tools | Fixed |
| [A purge emptied a later message](a-purge-emptied-a-later-message.md) | Model-run test of the fixes to delayed events and removal | Fixed |
| [A fast clock purged the days to keep](a-fast-clock-purged-the-days-to-keep.md) | Model-run test of the fixes to clocks | Fixed, with a rest |
| [A fast clock purges the days to keep, in the first hour](a-fast-clock-purges-in-the-first-hour.md) | Model-run test of the fixes to writes and sync | Fixed |
| [A fetched rename looked like a join](a-fetched-rename-looked-like-a-join.md) | Model-run test of other servers' bug reports | Fixed |
| [No sync told of a message that came after its descendant](a-late-message-is-in-no-sync.md) | Model's comparison of the promises with the docs | Fixed, with a rest |
| [A leader and its followers gave different bodies for one commit](a-leader-remembers-an-outdated-sender.md) | Random test of late keys | Fixed |
| [Bundles swelled a page of threads](bundles-swelled-a-page-of-threads.md) | Model-run test of the fixes to writes and sync | Fixed |
| [Bundles swelled a page of history](bundles-swelled-a-page.md) | Model-run stress test | Fixed |
| [History behind a rejected event was thrown away each time that it was fetched](history-behind-a-rejected-event-is-lost.md) | Model-run test of several servers | Fixed |
| [Past 128 stays in a room, a user lost the history of the middle ones](middle-stays-lose-their-history.md) | Model-run reading of the manual | Fixed |
| [`redact` left a user's name in their invites](redact-left-a-name-in-invites.md) | Model-run test of clients | Fixed |
| [`redact` passed over history that was not fetched](redact-passed-over-unfetched-history.md) | Model-run test of the admin API | Fixed |
| [Retention waits for the finalize](retention-waits-for-the-finalize.md) | Model-run test of the fixes to clocks | Open |
| [A purged room kept its topic and its members' names](a-purged-room-kept-its-state.md) | Model-run reading of the docs | Fixed |
| [A message that waited for its key, and was then rejected, escaped every purge](a-waiting-message-escaped-every-purge.md) | Model-run reading of purging | Fixed |
| [A server that was owed purged messages gets them empty](a-purge-empties-what-is-owed.md) | Model's reading of the manual | No fix is possible |
| [A merge made state current that a purge had emptied](a-merge-brings-emptied-state-back.md) | Model-run test of the fixes to purging | Fixed |
| [A message that waited for its key through a purge was then served and pushed](a-purge-missed-a-waiting-message.md) | Model-run test of clients | Fixed |
| [`redact` missed a member event that waited for its key](a-takedown-missed-a-waiting-name.md) | Model-run test of clients | Fixed |
| [A spent quota for fetching withheld messages that the server held](a-spent-quota-withheld-held-messages.md) | Model-run test of clients | Fixed |
| [A purge ended while the room's aliases still resolved](a-purge-ends-before-its-aliases.md) | Model-run test of recorded requests | Fixed |
| [A hole that a client had passed was filled in silence](a-hole-was-filled-in-silence.md) | Independent test of clients, as a lead from random use, which the test of the fixes to delivery then settled | Fixed, by [another rule](../../passing-holes.md) |
| [A banned user read a message that was written after his ban](a-banned-user-read-a-later-message.md) | Model-run test of late history | Fixed |
| [A redaction that filled a hole reached no device](a-late-redaction-reached-no-device.md) | Model-run test of late history | Fixed |
| [A new message on an old branch was purged on arrival](a-new-message-was-purged-on-arrival.md) | Model-run test of late history | Fixed |
| [A page that asked an author passed a new hole](a-page-passed-a-new-hole.md) | Model-run test of late history | Fixed |
| [The random test of readers once found a message before its parent](a-random-test-ran-ahead-of-the-clock.md) | CI | Fixed |
| [After a repeated join, older messages were synced as news](a-repeated-join-syncs-older-messages.md) | Model-run test among real peers | Fixed |
| [A message that waited for a key was listed before its parent](a-review-listed-a-child-first.md) | Model-run test of late history | Fixed |
| [A kicked user read a later message of a shallow branch](a-shallow-branch-undid-a-kick.md) | Model-run test of late history | Fixed |
| [The context of a late sticky event showed hidden state](a-sticky-event-opened-its-state.md) | Model-run test of late history | Fixed |
| [A message from the other side of a split was in no client's timeline](a-sync-passed-over-a-late-event.md) | Model-run test with real servers | Fixed |
| [An empty partition refused a search](an-empty-partition-refused-a-search.md) | Model-run test of features | Fixed |
| [An old search index was deleted at the first shortage of room](an-old-index-was-deleted-at-the-first-shortage.md) | Model-run test of weeks of use | Fixed |
| [An old message was synced as news behind a lagging server](an-old-message-was-synced-as-news.md) | Model-run test of late history | Fixed |
| [A fetched message had the reader's present membership](fetched-history-had-the-present-membership.md) | Model-run test of late history | Fixed |
| [The members at a `prev_batch` were missing after a gap](members-were-missing-at-a-gap.md) | Model-run test of late history | Fixed |
| [A room at the greatest depth replayed its history](the-greatest-depth-replayed-history.md) | Model-run test of late history | Fixed |
| [A purge without a cutoff still destroyed a newer message](an-old-floor-took-a-newer-message.md) | Model-run test of the fixes to forks | Fixed |
| [A damaged search index gave short answers](a-damaged-index-gave-short-answers.md) | Model-run test of search and presence | Fixed |
| [A jump to a date went astray](a-jump-to-a-date-went-astray.md) | Model-run tests of late history and of users' reports | Fixed |
| [A search waited for what it did not need](a-search-waited-for-what-it-did-not-need.md) | Model-run test of search and presence | Fixed |
| [Search missed common emoji, and words beside a sign](search-missed-emoji-and-marked-words.md) | Model-run tests of outside programs and of users' reports | Fixed |
| [Messages that 0.6.0 had stored stayed open to former members](the-last-release-had-opened-later-messages.md) | Model-run test of late history | Fixed |
| [A device kept a message empty, or never got it](a-change-behind-a-device-told-nobody.md) | Model-run test of forks | Fixed |
| [A later stay opened shared history only while it lasted](a-later-stay-opened-shared-history-only-while-it-lasted.md) | Model-run test of the operator's tools | Fixed |
| [Search missed words beside unseen spaces and raised digits](search-missed-words-beside-unseen-spaces.md) | Model-run test of reading | Fixed |
