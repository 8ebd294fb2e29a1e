# Bugs: federation

| Bug | Found by | Today |
|---|---|---|
| [Other servers hold back the events of a node whose clock is over seven days ahead](a-clock-far-ahead-holds-events.md) | Model-run test of federation | Fixed, with a rest |
| [An invite that never entered its room appears when we leave](a-held-invite-appears-later.md) | Model's review of [invites that overtake](../../invites-that-overtake.md) | Open |
| [The mark of a join under way depends on two workers' clocks](a-joins-mark-depends-on-clocks.md) | Model-run test of recorded requests | Fixed, now by [the inbox](../../an-inbox-without-clocks.md) |
| [The host of a rejoin can add a member](a-rejoins-host-adds-a-member.md) | Model's review of [what peers are trusted with](../../a-dishonest-peer.md#finding-8) | Open |
| [A reset does not withdraw a key that only the lost history had](a-reset-cannot-withdraw-a-lost-key.md) | Model-run test of clients | Open |
| [A ban or a stricter visibility does not hold while it waits for its key](a-waiting-restriction-does-not-hold.md) | Model-run test of the fixes to federation | **Replaced** by [hidden nodes](../../events-that-wait-for-a-key-are-nodes.md) |
| [An invitee's new keys reach only the inviter's server](an-invitees-keys-reach-one-server.md) | Reading the code | Open |
| [Thousands of invites of one user hold up other users' first polls](repeated-invites-stall-other-loads.md) | Model-run test of recorded requests | Open |
| [A store's clock that went back let one message undo a change of state](a-clock-that-went-back-reopened-a-room.md) | Model-run test of recorded requests | In part |
| [A server that joined through us never got the state that we could not check](a-join-through-us-lacks-unchecked-state.md) | Model-run test of the fixes to federation | In part |
| [A server that joined during a split never got the other side](a-joiner-misses-the-other-side.md) | Model-run test of federation | In part |
| [A change that had waited for its key undid a later one, on every server](a-late-change-undoes-a-later-one.md) | Model-run test of federation | In part |
| [What waited for a key was lost when our last member left](a-leave-drops-what-waits-for-a-key.md) | Model-run test of the fixes to federation | **Replaced** by [hidden nodes](../../events-that-wait-for-a-key-are-nodes.md) |
| [A receipt that overtook its sender's join was dropped](a-receipt-overtakes-its-join.md) | Model-run test of clients | Fixed, now by [the inbox](../../an-inbox-without-clocks.md) |
| [An event that was passed on without its content stayed empty](a-relayed-event-stayed-empty.md) | Model's review of [what peers are trusted with](../../a-dishonest-peer.md#finding-5) | In part |
| [The guest of an undone joiner stays, on their own server alone](an-undone-joiners-guest-stays.md) | `tests/run interop honest` | Open |
| [An event that one server soft-fails wins the merge on another](a-soft-failed-event-wins-elsewhere.md) | `tests/run interop honest` | In part |
| [Outside a room, a user kept an invite or a knock that the room did not have, or lost one that it had](an-invite-or-knock-differs-from-the-room.md) | `tests/run interop honest` | In part |
| [After a restore, other servers kept the devices that it took away](other-servers-keep-lost-devices.md) | Model's reading of the code | In part |
| [A stranger could rename a room's creator and evict its members](stranger-founds-a-room-again.md) | Model-run test of federation | In part |
| [A crash during a knock held a room's changes for ten minutes, and a failed join lost events](a-crash-in-a-handshake-holds-a-room.md) | `tests/run interop honest` | Fixed, now by [the inbox](../../an-inbox-without-clocks.md) |
| [An invite that the room had lost stayed on the invitee's server](a-crossed-invite-stays.md) | Model-run test of the fixes to federation | Fixed |
| [A member whom our join could not check stayed out, if a message had crossed that join](a-crossed-join-loses-an-unchecked-member.md) | Model-run test of federation | Fixed |
| [An invite is missing from history if a message crosses the join that follows it](a-crossed-join-loses-its-invite.md) | Model-run test of the fixes to federation | Fixed |
| [The event before a crossed join never comes if it waited for its key](a-crossed-join-loses-its-unchecked-parent.md) | Model-run test of the fixes to federation | Fixed |
| [A joiner was shown a hidden message without its content](a-crossing-message-was-shown-empty.md) | Model-run test of clients | Fixed |
| [A deactivated account stayed in the rooms that came back afterwards](a-deactivated-user-returns-with-the-room.md) | Model-run test of the operator's tools | Fixed |
| [Passed-over messages never come if a dead server's event follows them](a-dead-server-ends-a-retried-run.md) | Model-run test of the fixes to federation | Fixed, by [another rule](../../placing-late-events.md) |
| [A decline and a later join gave a timeline out of order, with the decline twice](a-decline-came-twice.md) | Model-run test of sync | Fixed |
| [A stranger's false state became ours once an honest server cited its event](a-failed-event-held-a-claim-ready.md) | Simulator's liar | Fixed |
| [A server that always failed to list missing events could deliver nothing after a gap](a-failing-list-of-parents-held-a-room.md) | Model-run test of sync | Fixed |
| [A false state showed a user who had rejoined what was said while she was away](a-false-claim-covered-a-time-away.md) | Graph's seeded histories | Fixed |
| [A false state silenced a member once 256 events had followed it](a-false-state-silenced-a-member.md) | Model's review of the rules for [claimed state](../../claimed-state.md) | Fixed |
| [An event that a fetch could not check was never asked for again](a-fetched-event-without-a-key-is-lost.md) | Model-run test of the fixes to federation | Fixed |
| [Events of a split's other side were dropped for want of a key](a-followed-side-waits-for-a-key.md) | Model-run test of the fixes to memberships | Fixed |
| [Events that a fetch could not check were lost to a restart just after it](a-fault-after-a-fetch-loses-what-waits.md) | CI | Fixed |
| [One to-device message with a small fraction stopped all that we sent to a Synapse](a-fraction-blocks-a-peer.md) | Model-run test of federation | Fixed |
| [Of many events whose history was refused, the newest were dropped](a-full-errand-dropped-the-newest-events.md) | Model's reading of [the fix that keeps them](../history/an-event-without-history-is-dropped.md) | Fixed |
| [A join while one of our own partitions was down got 200 and lost part of the room's state](a-join-drops-members-in-our-own-outage.md) | Model-run test of recorded requests | Fixed |
| [One failed key fetch during a join shut a third server out of the room for good](a-join-shuts-out-a-third-server.md) | Model-run test of federation | Fixed |
| [A knock could put members out or let one in, and a member could rename the creator](a-knock-cites-the-start.md) | Model-run tests of federation and of its fixes | Fixed |
| [A knock on a room of version 12 could not be taken back](a-knock-is-never-taken-back.md) | `tests/run interop honest` | Fixed |
| [A server's last leave was refused, because it then gave no history](a-last-leave-is-refused.md) | `tests/run interop honest --synapse` | Fixed |
| [A leave that was owed to another server was dropped, or undid the user's next join](a-late-leave-is-lost-or-crosses-a-join.md) | Model-run test of the fixes to federation | Fixed, now by [the inbox](../../an-inbox-without-clocks.md) |
| [A server whose join we heard of late still missed some changes of keys](a-late-server-still-misses-keys.md) | Model-run test of the fixes to federation | Fixed |
| [Synapse gave out the keys of a device that had logged out](a-late-update-revives-a-device.md) | Model-run test of clients | Fixed |
| [Our last leave missed a server whose join still waited for its key](a-leave-misses-a-later-unchecked-server.md) | Model-run test of the fixes to federation | Fixed |
| [A leave did not reach a server whose member the join had done without](a-leave-misses-an-unchecked-server.md) | Model-run test of federation | Fixed |
| [A leave in a healthy room made syncs need a quiet partition that was down](a-leave-needs-a-quiet-partition.md) | Model-run test of sync | Fixed |
| [A message that was fetched without its content stayed empty if its sender had left](a-leavers-message-stays-empty.md) | Model-run test of the fixes to federation | Fixed |
| [Inside a long commit, `state` lacked the value at the timeline's start](a-long-commit-lost-state-at-the-start.md) | Model-run test of sync | Fixed |
| [A message was never shown if its sender's leave came first, across a gap](a-message-behind-a-leave-is-never-shown.md) | Model-run test of the fixes to federation | Fixed |
| [A notary was not heard, not asked, or believed over the server itself](a-notary-is-not-heard.md) | Model-run test of clients | Fixed |
| [A Synapse notary was never made to fetch a key](a-notary-is-not-made-to-fetch.md) | Model-run test of recorded requests | Fixed |
| [An event that a server passed on took that server's own events with it](a-passed-on-event-took-a-branch-with-it.md) | `tests/run interop honest` | Fixed |
| [States that lacked an omitted member were inherited after his key had come](a-past-event-keeps-an-incomplete-state.md) | Model-run test of federation | Fixed |
| [A rejoin kept out a member whom the first stay could not check](a-quick-rejoin-keeps-a-member-out.md) | Model-run test of the fixes to federation | Fixed |
| [A receipt that came with its sender's leave was dropped](a-receipt-before-a-leave-is-lost.md) | Model-run test of clients | Fixed |
| [A receipt that came during our own join was dropped](a-receipt-overtakes-our-join.md) | Model-run test of clients | Fixed |
| [A backlog that arrives after a rejoin revived a member whom a merge had removed](a-rejoin-revives-an-undone-member.md) | Model-run test of the fixes to sync and handshakes | Fixed |
| [A server that came back lacked what it had refused while it was out](a-rejoiner-lacks-what-it-refused.md) | `tests/run interop honest` | Fixed |
| [An invite that was tried again came back to a user who had declined it](a-repeated-invite-outdates-a-decline.md) | Model-run test of the fixes to federation | Fixed |
| [A signing key that nobody had fetched was forgotten when it was replaced](a-replaced-key-is-forgotten.md) | Model-run test of the operator's tools | Fixed |
| [A user who was invited twice stayed invited after a kick](a-second-invite-outlives-a-kick.md) | Model-run test of the fixes | Fixed |
| [A server that went from one shared room to another kept a user's old devices](a-server-between-rooms-keeps-old-devices.md) | Model-run test of clients | Fixed |
| [Servers differed for as long as a forked room was silent](a-silent-room-stays-forked.md) | `tests/run interop honest` | Fixed |
| [A join that had failed here stood in the room, if its host was slow](a-slow-host-keeps-a-failed-join.md) | `tests/run interop honest` | Fixed |
| [A join that waited for its key was lost on every server if the room closed meanwhile](a-stored-join-is-resolved-away.md) | Model-run test of the fixes to federation | Fixed |
| [A user who never joined got other events in `leave`](a-stranger-got-more-than-the-ban.md) | Model-run test of clients and connectors | Fixed |
| [While a change waited for its key, the event before it stayed a tip and undid later ones](a-waiting-change-leaves-a-stale-tip.md) | Model-run test of federation | Fixed |
| [A join that had waited for its key never counted, if anything else happened around it](a-waiting-join-is-stranded.md) | Model-run test of the fixes to federation | Fixed |
| [A message that had waited for its key went to a member who joined after it](a-waiting-message-goes-to-the-next-member.md) | Model-run test of the fixes to federation | Fixed |
| [Pages that waited for a hung server held up a healthy one](a-waiting-page-held-a-healthy-server.md) | Model-run test of clients and other servers | Fixed |
| [A withdrawn knock had a banned user's message listed](a-withdrawn-knock-lists-a-banned-user.md) | Model-run test of the fixes to federation | Fixed |
| [Keys that were adopted as a cluster started were lost](adopted-keys-are-lost.md) | Model-run test of the operator's tools | Fixed |
| [An event whose signer's key could not be fetched was dropped for good, with 200](an-event-without-a-key-is-dropped.md) | Model-run test of recorded requests | Fixed |
| [A server whose join was undone could read the other side's messages](an-undone-joiner-reads-the-other-side.md) | Model-run test of federation | Fixed |
| [Another server kept a join that failed here, or an invite that was declined here](another-server-keeps-a-membership-that-ended.md) | Model-run test of recorded requests | Fixed |
| [A ban was dropped if anyone had spoken during the join](ban-after-a-racing-join.md) | Model-run test of federation | Fixed |
| [Of a kick, an invite and a ban, the ban was dropped and the invite shown](ban-with-the-kick-is-dropped.md) | Model-run test of federation | Fixed |
| [A stranger's to-device message ended a Python client's sync for good](endless-number.md) | Model-run test of clients and connectors | Fixed |
| [One message of 64 kB took a sync node with pushers to 4 GiB](flattened-message.md) | Model-run test of stress | Fixed |
| [A gateway's late rejection deleted a pusher that had been set again](late-rejection.md) | Model-run test of clients and connectors | Fixed |
| [An older kick erased a newer invite](older-kick-erases-an-invite.md) | Model-run test of federation | Fixed |
| [State that a join had omitted came back without undoing what its absence had allowed](omitted-state-comes-back-too-late.md) | Model-run test of the fixes to federation | Fixed |
| [Our signing key was not published while one partition was down](our-key-needs-its-partition.md) | Model-run test of recorded requests | Fixed |
| [Our own knock or rejection overwrote the invite that answered it](own-knock-overwrites-an-invite.md) | Model-run test of federation | Fixed |
| [While any partition was down, a remote user's change of keys held up all that its server sends](remote-keys-need-every-partition.md) | Model-run test of recorded requests | Fixed |
| [The ACL of a room that we had left refused honest invites](stale-acl-refuses-invites.md) | Model-run test of recorded requests | Fixed |
| [State reached a joining server without its content](state-arrives-without-content.md) | Model-run test of federation | Fixed |
| [A third server's ban left the invite standing](third-servers-ban-leaves-an-invite.md) | Model-run test of recorded requests | Fixed |
| [Two brief outages of a server's keys counted as one long one](two-blips-make-a-server-dead.md) | Model-run test of federation | Fixed |
| [A room's bans, encryption and history visibility were not in force while their signer gave no key](unchecked-state-does-not-protect.md) | Model-run test of the fixes to federation | Fixed |
| [A ban that a merge undid stayed on the victim's server](undone-ban-stays.md) | Model-run test of federation | Fixed |
| [An unknown join rule aborted every store of its room](unknown-join-rule.md) | Model-run test of stress | Fixed |
| [What we owed another server was dropped without a trace after seven days, or at once after a clock's jump](what-a-peer-is-owed-is-dropped.md) | Model-run test of recorded requests | Fixed |
| [Two wildcards in a row never matched, and a display name was taken as a pattern](wildcards-and-names.md) | Model-run test of reported bugs | Fixed |
| [One malformed key request stopped all sending to a Synapse](one-payload-stopped-all-sending.md) | Model-run test of federation with a real Synapse | Fixed |
| [A join that was dated back let a server read a closed room](a-backdated-joiner-reads-new-messages.md) | Model-run test of federation | Fixed, with a rest |
| [One message for a dead partition stopped all that its server sent](a-dead-partition-stops-a-server.md) | Model-run tests of peers and of overload | Fixed |
| [One deeply nested event failed its whole transaction](a-deep-event-fails-its-transaction.md) | Model-run test of federation, as a lead | Fixed |
| [A denial rested on clocks](a-denial-rested-on-clocks.md) | Model-run reading of the journal | Fixed, with a rest |
| [A Synapse user's new device was never announced after a merge undid their kick](a-device-is-missed-after-an-undone-kick.md) | Model-run test of several servers | Fixed |
| [A server that returned from a long outage of its keys got 401](a-returning-server-gets-401.md) | Model-run test of federation | Fixed |
| [A server that was down at one hour each day never asked for some rooms' missed events](an-errand-wakes-at-the-same-hour.md) | Reading | Fixed |
| [In room versions 1 and 2, a late key put a member out or emptied a message](an-old-room-loses-a-member-whose-key-came-late.md) | Model-run test of several servers | Fixed, with a rest |
| [After an outage, a moment of 500s shuffled to-device messages](an-outage-counts-against-a-payload.md) | Model-run test of the fixes | Fixed |
| [Any server that knew a knock's id could end it](any-server-ends-a-knock.md) | Model's review of what peers are trusted with | Fixed |
| [A server that one room put off stayed blocked for far longer than two minutes](each-worker-waits-anew.md) | Model-run test of several servers | Fixed |
| [We acknowledged messages that every other server would hide](messages-that-nobody-hears-get-200.md) | Random honest use | Fixed, with a rest |
| [Our pages of missing events made Synapse put members out](old-history-becomes-synapses-tips.md) | Random honest use | Fixed |
| [One server could fill the disks](one-server-filled-the-disks.md) | Model-run reading of the docs | Fixed, with a rest |
| [Strangers' trays had no bound](strangers-trays-had-no-bound.md) | Model-run reading of the journal | Fixed |
| [A full tray dropped a side branch](a-full-tray-dropped-a-side-branch.md) | Model-run test of clients and connectors | Fixed |
| [Of two users who joined at once, one stayed joined on her own server alone](two-joins-undo-each-other.md) | Model-run test of several servers | Fixed |
| [Four ways in which we and Synapse stayed apart](what-synapse-drops-is-not-made-up-for.md) | Random honest use | Fixed, with a rest |
| [A worker that resumed sent redacted text](a-resumed-worker-sent-redacted-text.md) | Model-run test of recorded requests | Fixed |
| [A request that was held up sent redacted text](a-held-up-request-sent-redacted-text.md) | CI | Fixed |
| [Our last user was out of a room here, and joined everywhere else](our-last-user-stays-joined-elsewhere.md) | Random honest use | Fixed |
| [A fast clock dropped events that had got 200](a-fast-clock-drops-a-tray.md) | Model's reading of every use of the clock | Fixed |
| [A server got 503 just after the partition with its keys had returned](a-server-got-503-after-its-keys-partition-returned.md) | Rerun of an earlier bug's script | Fixed |
| [A branch that did not fit the disk was downloaded again and again](an-oversized-branch-is-fetched-again.md) | Model-run test of the fixes to quotas | Fixed |
| [Our users never learned of a device that was added during a join which its server took for failed](a-failed-join-hides-a-device.md) | Random honest use | Fixed |
| [Another server's empty event put off the merge of a silent room](an-empty-event-put-off-a-merge.md) | Random honest use | Fixed |
| [One lost request had a relayed message synced empty](one-lost-request-empties-a-message.md) | Model's review of the limits | Fixed |
| [One message that Synapse could not store hid our later ones there](one-message-silenced-us-on-synapse.md) | Model-run test of federation | Fixed |
| [Our denial of a server emptied its messages for the users of third servers](a-denial-emptied-messages-elsewhere.md) | Model-run test of clients | Fixed, with a rest |
| [A new display name ended the refusal of a user whom nobody hears](a-new-name-ended-a-refusal.md) | Model-run test of clients | Fixed |
| [An outvoted clock still dated rooms and judged keys](an-outvoted-clock-still-counted.md) | Independent test of clients and connectors | Fixed |
| [An outvoted clock came back once another node was down](an-outvoted-clock-came-back.md) | Independent test of clients and connectors | Fixed |
| [Denied messages hid earlier history from other servers](denied-messages-hid-earlier-history.md) | Model-run test of the latest fixes | Fixed |
| [A denied server's emptied message still notifies](a-denied-message-notifies.md) | Model's reading of that fix | Fixed |
| [A denied server's message was served empty too soon](a-denied-message-was-served-empty-too-soon.md) | Independent test of the last fixes | Fixed |
| [A flood stepped over a small disk's reserve](a-flood-stepped-over-the-reserve.md) | Project's own tests, on an optimized build | Fixed |
| [A sealed message kept our later events from Synapse](a-sealed-message-hid-our-join.md) | Random honest use | Fixed |
| [A join or an invite that got 429 took effect](a-join-that-got-429-took-effect.md) | Model-run test of limits | Fixed |
| [A redaction with a long number cut a room off](a-redaction-with-a-long-number-cuts-a-room-off.md) | Model-run test of odd and oversized input | Fixed |
| [A rejoin threw other members out, on every server](a-rejoin-throws-other-members-out.md) | Model-run test among real peers | Fixed |
| [A server that was down for a week got nothing more](a-server-that-was-given-up-got-nothing-more.md) | Model-run test of connectors | Fixed |
| [A silent partition counted as "nothing is redacted"](a-silent-partition-counted-as-unredacted.md) | Model-run test of connectors | Fixed |
| [Devices were missed while a Synapse took us to be out of the room](a-silent-synapse-hides-devices.md) | Model-run test among real peers | Fixed |
| [A banned user read what was written after a rejoin](a-banned-user-reads-after-a-rejoin.md) | Model-run test of the fixes to forks | Fixed |
| [A rejoin brought back an older history visibility](a-rejoin-brings-back-an-older-visibility.md) | Model-run test of the fixes to forks | Fixed |
| [The host of a rejoin lifted a ban through a puppet](a-rejoin-host-lifts-a-ban-through-a-puppet.md) | Model-run test of the fixes to forks | Fixed |
| [The host of a rejoin lifted a ban by the banned user's older rights](a-rejoin-host-lifts-a-ban-by-older-rights.md) | Model-run reading of the code | Fixed |
| [Another server's first message in a room passed two fences on each worker](a-rooms-first-message-passed-two-fences.md) | Model-run plays of lived-in Tern | In part |
| [A typist in a dead partition's room held up all typing](a-dead-rooms-typist-held-up-all-typing.md) | Model-run test of pushes | Fixed |
| [A ban that followed an invite was dropped by the banned user's server](a-ban-behind-an-invite-was-dropped.md) | Model-run test of forks | Fixed |
| [A banned moderator set a new key at a rejoin](a-banned-moderator-set-a-new-key-at-a-rejoin.md) | Model-run test of forks | Fixed |
| [A banned user read what our user said after a rejoin](a-banned-user-read-what-followed-a-rejoin.md) | Model-run test of forks | Fixed |
| [A claimed state dropped a leaver's ban, encryption and power levels](a-claim-dropped-a-leavers-changes.md) | Model-run test of forks | Fixed |
| [A new server waited among hung ones](a-new-server-waited-among-hung-ones.md) | Reading the budget of open files | Fixed |
| [A rejoin's host dropped our user's changes](a-rejoin-host-dropped-our-users-changes.md) | Model-run test of forks | Fixed |
| [A join rule that had been replaced was put back into a true claim](a-replaced-join-rule-was-put-back.md) | Model-run test of dishonest servers | Fixed |
| [One user's slow join held up all that its server sent](a-slow-join-held-up-its-server.md) | Model-run test of real peers | Fixed |
| [An intruder whom nobody could kick stayed unreported](an-intruder-stayed-unreported.md) | A model's reading of the known issues | Fixed |
| [An invite hid a claim's skip](an-invite-hid-a-skip.md) | Model-run test of dishonest servers | Fixed |
| [Changes that a rejoin left out came in later](left-out-changes-came-in-later.md) | Model-run test of forks | Fixed |
| [One message ended what a rejoin upheld](one-message-ended-what-a-rejoin-upheld.md) | Model-run test of dishonest servers | Fixed |
| [Power levels that we had only stored counted as known](stored-power-levels-counted-as-known.md) | Model-run test of forks | Fixed |
| [Synapse dropped our last answer](synapse-dropped-our-last-answer.md) | [random honest use](../../playing-honest-use.md) | Fixed |
