# Which limits of federation can be lifted

A model's review held that most rows of [the limits](../docs/inherent-limits.md) and of Wary could be fixed, refused or made rarer. This is what became of those about federation.
Only the first table was built. The others are reasoning.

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
| A relayed message is synced empty | Rarer: [its author is asked twice](bugs/federation/one-lost-request-empties-a-message.md) |
| A repeated `createRoom` | [It gets the first room](bugs/rooms/repeated-create-room.md), if we know that the first answer failed |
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
| An event that was shown, and is rejected once a key comes, stays listed | Sync has no way to take an event back. To hide all that follows a waiting event would let a dead server stop the room |
| A state that release 0.3.0 borrowed keeps its readers | It was stored like a claim. To replace claims too would let a stranger rewrite what an honest server told us |
| A redaction or a short side lies over 5,000 events deep in a gap, or in a hole that nobody fills | A member's server can make a gap as long as it likes. Any bound leaves this case, and without one it could have us fetch for ever |
| Before room version 5, an expired key still vouches | Validity is [the rule that version 5 adds](https://spec.matrix.org/v1.12/rooms/v5). To enforce it earlier would reject events that every other server holds |

## Each cure would break something else

| Proposal | Why it was not built |
|---|---|
| Answer as of a kick, and bring the new invite in the next sync | That answer would name a membership which an acknowledged write has replaced, against Fresh, only to bring forward messages that are not lost. [Two other forms were built, and each lost the invite](bugs/sync/an-invite-hid-what-came-before-it.md#what-no-server-could-do-better) |
| Wait two minutes for the author of a relayed, empty event | A rightly redacted message of a dead server looks the same, and so does one that visibility hides from us. Each would hold its room for two minutes, which any member's server could repeat at will. An author that is away for longer leaves the same fault |
| A notary by default | It can forge the events of any server that we cannot reach, such as an admin's ban, so a late check would become a false one. A default would also name a host outside the operator's network, and tell it whom we talk to. `notaries` takes one that the operator trusts |
| Wait 250 ms for an acknowledgement of to-device messages to be stored | Only a device that drops its token sees the repeat. That device also gets again whatever it had been sent and not yet acknowledged, which no server can avoid, so it must bear repeats either way. The wait would put a commit into each sync that follows a key's delivery, and end in an outage, when most acknowledgements are unstored |
| Send every room's last event again, in case Synapse has dropped it | Its 200 is the same for an event that it keeps, and the request that failed may never have reached us. So each conversation's end would cost every server another transaction, which can fail in the same way. It is [done after a fork of state](bugs/federation/what-synapse-drops-is-not-made-up-for.md), where membership is at stake |
| Tell a joiner of the closing for which we soft-failed her join | A stranger's backdated join looks the same, and placing that closing needs the private room's state. Her own server [refuses her messages](bugs/federation/messages-that-nobody-hears-get-200.md) |
