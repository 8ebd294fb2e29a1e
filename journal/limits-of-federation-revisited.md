# Which limits of federation can be lifted

A model's review held that most rows of [the limits](../docs/inherent-limits.md) and of Wary could be fixed, refused or made rarer. This is what became of those about federation.
Only the first table was built. The others are reasoning, and the last holds choices, not proofs.

## Changed

| Limit | Now |
|---|---|
| A backdated join reads new messages | [He is kicked](bugs/federation/a-backdated-joiner-reads-new-messages.md), if any user of ours may |
| Joined here, and nobody hears | [Messages are refused](bugs/federation/messages-that-nobody-hears-get-200.md) |
| A late message is in no sync | [Sync is `limited` at once, and it is pushed](bugs/history/a-late-message-is-in-no-sync.md) |
| An ancestor after its descendant; state set twice across a gap | Rarer: [a rejected event no longer makes a gap](bugs/history/history-behind-a-rejected-event-is-lost.md) |
| An invite's end, or a split's other side, comes up to a day late | Ten minutes at most, in an invite's first week and a join's first two days. Asking that often for good would cost a request for every remote room |
| One node's clock is far off | [It dates events by the majority's](bugs/federation/a-clock-far-ahead-holds-events.md) |
| A restore forgets a signing key | [A list beside the key file gives it back](bugs/recovery/a-restore-forgets-a-later-key.md) |
| Any server ends a knock | [Its host is asked](bugs/federation/any-server-ends-a-knock.md) |
| A join's host takes an id in versions 1 and 2 | [A checked event takes it back](bugs/federation/an-old-room-loses-a-member-whose-key-came-late.md) |

## No server could do better

| Limit | Why |
|---|---|
| An ancestor after its descendant, and state set twice, where the event between is withheld | Without that event the ancestor has the same bytes as a side branch, which must be synced. To refuse a pushed event whose direct parent is withheld moves the gap back by one event. To refuse every gap lets one lost event stop the room. `limited` would not help, since `/messages` has the same order |
| A removal that waits for its key, with no voucher | Anyone can forge it. If it held, anyone could ban anyone |
| Messages on a borrowed state stay hidden | Only their parents say who may read them |
| A redaction that crosses its sender's removal, and one that is dated back | They are the same bytes. Every rule that obeys the first obeys the second |
| An invitee's keys reach only the inviter's server | From outside we do not know the room's servers, and no request gives them |
| Two events under one id; a first join's host makes up state | We hold nothing to compare with |
| A soft-failed event that is in current state can be read by id | Clients are given it as state, so to refuse its id would hide nothing. `tests/run interop verdicts` requires it to read as Synapse gives it to servers |
| An invite that never entered its room | It is the same event as one that crossed our leave |

## Not built

| Proposal | Why not |
|---|---|
| Answer as of a kick, and bring the new invite in the next sync | It breaks Fresh for the membership, to bring forward messages that are not lost. [Two other forms were tried](bugs/sync/an-invite-hid-what-came-before-it.md#what-no-server-could-do-better) |
| Wait two minutes for the author of a relayed, empty event | Honest servers relay hidden and redacted events that way, so any author that is down would hold up all that a healthy server has for us |
| A notary by default | It can forge any server's events, and there is none that every network could trust |
| Wait 250 ms for an acknowledgement of to-device messages to be stored | Each sync that follows such a message would wait for a commit. The repeat would remain in an outage, and needs a device that drops its token |
| Give a repeated `createRoom` the first room | It needs a record of answers that were lost. It could be done for those that we know to have failed |
