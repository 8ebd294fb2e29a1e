# A dishonest peer, and a review of what peers are trusted with

## The problem

Every simulated remote server was honest. A member with no power could replace a room's state, and a banned server could
read on, and no check saw either. The fixes needed a judge that did not share their reasoning.

## What the judge compares with

| Option | Outcome |
|---|---|
| The fork oracle, fed the liar's events | Not built. It would have to say which lies are taken, and a server may rightly take or refuse most of them |
| A second, honest Halyard | Not built. Both would share any fault |
| Honest members who make only changes that no branch can undo | Chosen. The right value of a key is the last one written, and the check needs no resolver |

The price is that the liar never plays what resolution itself allows. Members join by invitation, only the founder makes
power events, timestamps differ, and a knocker's room was never public.

Reads are judged by marking every text that the liar has no right to, and searching all that it receives for the mark.
That needs no model of which endpoint may answer what.

One move was wrong at first. `Lure` had the honest server cite events that it rejects, which failed 3 of 48 seeds. For a
time it played only for members and knockers. [It now plays for all, and every room was once public](bugs/federation/a-failed-event-held-a-claim-ready.md#the-liar).

## Results

| Server | Seeds | Moves each | Failed |
|---|---|---|---|
| `7bac71a` | 24 | 0, with the final reads | 0 |
| `7bac71a` | 96 | 20 | 91 |
| With the first rules for claims, and findings 1 to 5 mostly fixed; before `Lure` | 360 | 30 | 10 |
| With findings 1 to 6 fixed, in one process | 576 | 20 | 6 |
| The same, on a cluster | 24 | 20 | 0 |
| With findings 7 and 8 fixed too, in one process: seeds 100 to 219 and 300 to 395 | 216 | 20 | 0 |

The six are finding 7, and seed 150 is one of them. Each passes when its room's history visibility is changed to `shared`. None has a wrong state or a
leaked secret.

## The review

It covered `crates/federation`'s receiving and serving paths, the room graph and its commands, and the handlers for EDUs,
keys, profiles and aliases, against the server-server spec at `d0ba2aae`. It did not cover discovery, the transport or
the sender's queues. The reviewer is a model, and wrote none of the rules for claims.

| | Finding | Outcome |
|---|---|---|
| 1 | A server passes on an honest event before its parent, with a false state. The parent, such as a ban, is lost, or the event is rejected for good | Fixed: [claimed state](claimed-state.md) |
| 2 | A banned user backdates an accomplice's invite and join, and claims them across a gap | Fixed there too |
| 3 | We rejoin through a banned server, whose old state replaces ours | Fixed: the old tips stay if the new state takes anything back |
| 4 | An honest event is cited as an auth event or as state, and stored early. When it arrives it counts as late, and no sync shows it | Fixed |
| 5 | A server passes on an honest event first, without its content. The empty copy stands for good, which erases a message or empties a setting | Fixed: the author is asked |
| 6 | Twenty backdated tips crowd the newest history visibility out of our next event's parents, so later joiners can read it | Fixed: that tip is always cited |
| 7 | A claimed state decides who may see an honest event and its descendants | Fixed: our own state at the event's timestamp decides |
| 8 | A rejoin's host keeps its ban in the state, but adds an accomplice's backdated join. By reading | Fixed: what we held is sealed |
| 9 | A claim holds our present join rules and a join from when the room was public. Resolution applies the old rules last, and admits it | The spec's resolution, and Synapse's |

Nothing was found in the checks on senders of EDUs, in other servers' answers about keys, in ACLs, in what we
countersign, or in the validity of keys.

### Finding 5

Replacing the stored copy when the whole one arrives needs no request. But clients would already hold the empty event,
and in version 10 the power levels lose `invite` by redaction, so verdicts could change afterwards. Asking the author
before anything is stored avoids both. It is not done for joins and backfill, where a redacted copy is common and the
redaction may never reach us. An author that is out of reach is not waited for, since it may be gone.

### Finding 7

At first two fixes were weighed, and neither was built. Resolving such a claim against our tips would show a user an honest side
branch from before she joined. Asking the event's author for the state would not help an honest event that builds on the
liar's own, and would give a dishonest author a say in a batch that an honest server relays.

A lie and an honest side branch behind a gap look alike, so any rule changes the answer for some honest history. The aim
became to change as few as possible. These were weighed on paper:

| Who reads an event that rests on a claim | Verdict |
|---|---|
| Whoever is joined when it arrives | A new member would see a whole branch that was written before she came |
| Whoever joined at a lesser depth | The liar picks its own event's depth, and honest children take theirs from it |
| **Whoever our own state had joined by its timestamp** | Chosen. Only the author signs the timestamp. It differs from the spec only for an event that is concurrent with the join, later by the clock, and behind a gap |

Fetched history must also be deeper than the join, or a fast clock would show a user the join's own ancestors. Visibility
is the stricter of the claim's and ours, since an honest author may have believed either.

The search of 256 ancestors that guards rejections does not do here: an honest server inherits the false state for as long
as our users are silent. So each such event gets a small row, which its children look for. Ending the descent where the
state equals ours would be too early, because the withheld parent may yet change ours. It ends at one tip. A message in an
unforked room reads and writes no more than before, and a remote one in a forked room reads one row for each parent.

### Finding 8

It was reproduced, and a claim does the same as a rejoin.

| Option | Verdict |
|---|---|
| A server reads only what came after its join, if that came as an outlier | The accomplice invites a second server, whose join is in order. Or the host brings only an invite |
| Seal what we hold at every rejoin | Each honest rejoin would close our history to all later servers |
| **Seal it if our earlier state would not have led to the new one** | Chosen. The new events that can let someone in are tried on that state with their auth events, by depth |

Sealed messages are left out rather than redacted, because an honest server would keep the empty copy. The price: an
honest join that raced a change of rules, and reaches us across a gap, seals the room too. Leaving them out [stopped Synapse](bugs/federation/a-sealed-message-hid-our-join.md), so that now holds only for backfill.

### Finding 9, a wrong guess

This looked like something only a lie could do, since no branch holds both. It was reproduced, and a filter on claims was
planned. Then true events did the same: a backdated join, a change of name, and a knock that cites both that and our tip.
The join fails, but the change of name passes on its own auth events. Refusing it would part us from any server that
follows the spec, so it is listed among [Wary's limits](../docs/promises.md#wary). Fed those events, Synapse 1.167.1
soft-fails the join and the change of name, and admits the user at the knock, in versions 10, 11 and 12.

### Found by reading, then reproduced

| Fault | Fix |
|---|---|
| A replayed message from before our join was synced as news | It is history if both its depth and its timestamp precede the join. Depth alone would let a liar hide what is built on its events |
| State that entered the timeline in the commit that redacted it kept its content | Redactions are applied to the stored copies first |

## Powers that remain

Most rows of [Wary's table](../docs/promises.md#wary) link to a page of their own. These follow from the protocol:

| A server can | Because |
|---|---|
| Give any state to our first join | We hold nothing else of the room. Any other server that we could ask is one that the host has named |
| Make up a ban, encryption or a stricter visibility in a join | [Only a key that we cannot get tells it from a true one](bugs/federation/unchecked-state-does-not-protect.md#what-is-left) |
| Serve history with events left out or redacted | An honest one does both: for what it lacks, and for what is redacted or hidden from us |
| Have a backdated message of someone who has gone listed before our join, or in a gap | [An honest one from before his going looks the same](bugs/history/a-leaver-speaks-and-redacts.md#fix) |
| Invite a local user to a room that we are not in, under any name | We have no state to check the invite by, and the state that comes with it need not be signed |
| End a knock whose id it knows, while we are not in the room | A refusal may come from any member's server, and we do not know the members |
