# A join that was dated back let a server read a closed room

Found by the model-run test of federation, and listed in 0.4.0 as a power that a member keeps.

## How it showed

Ann closed a public room. Bob's message cited a join and a change of name that Mal, of a third server, had dated back. Mal was a member,
and his server was sent what Ann wrote next. The host of Ann's rejoin could do the same with the state that it gave her.

## Cause

Resolution drops the join, but keeps the change of name, for which its own auth events vouch. The spec demands that of every server.

## Fix

Earlier attempts looked for a way to refuse the events, and [each parts us from honest servers](a-knock-cites-the-start.md#what-cannot-be-fixed).
To withhold messages from a member's server would silently fail an honest one, and our clients would still encrypt for him.

A kick needs no other server to judge as we do. When a remote user comes into current state by a join or an invite that we never took, and a current
event of one of our users forbids that way in, she kicks him in the same commit. That event may be the join rules, the power levels or the inviter's removal.
Her clients never hold him as joined, and the kick's reason says that it was automatic.

The first form was too wide, as the model-run test of the fix and seed 87 of honest use showed. It kicked an invitee from a public room, and a user whom the closer had since invited, and it cleared
her unread counts. It also missed the guest of a backdated joiner. Now the room must not be public, he must hold no invite that we took, his inviter's way in is judged too, and our timelines do not list the kick.

The second form was too narrow. It left him in a restricted room, and wherever the closer was not ours or had no power to kick. Now whose event it was does not matter:
if its sender cannot kick him from here, our most powerful member does. Someone whom a restricted room would admit can join again at once.

The cost: in such a room an honest user is kicked too, if his join crossed the closing and he changed his name before the merge, or his invite crossed his inviter's demotion or
removal. Current state would not have taken that join either way. And a moderator's name can stand under a kick that she did not ask for.

## What no server can avoid

A kick needs a joined user with the power for it. If we have none, no event of ours would pass on any server, and he stays until another Halyard or a moderator kicks him.
That is the case of `host_of_rejoin_adds_a_member.py`, and of `member_cites_old_branch.py --admit`. To send him nothing would not help: every other server has him as a member, and gives
him our messages as the parents of its own.
[The seal](../history/backdated-join-reads-history.md) still keeps earlier messages from him. Those whom 0.4.0 let in are members like any other, and are not kicked.

## Test

`tests/known_issues/fixed/history/backdated_joiner_reads_nothing.py`, and `crates/store/rooms/tests/rooms/dishonest/intruders.rs`.
