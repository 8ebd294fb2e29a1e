# A join that was backdated to a public time opened a closed room's messages

Found by the model-run test of federation.

## How it showed

A server with only a knock in a room wrote a join and a change of name at a point when the room was public, and cited both in
the knock. Resolution admitted the change of name, and that server could then fetch every message that we held.

## Cause

The seal was set only for state that came by a rejoin or a claim, and not for a soft-failed event that resolution lets in.

## Fix

A soft-failed join, invite or third-party invite that enters current state now seals the room, unless our earlier state would
have led to it. An honest join that raced the closing of the room, and wins, seals it too. One that overturns a ban does not,
since that takes power.

The model-run test of the fixes to federation covered such a join with one more change of name in the same commit. So the events
that it authorises in that commit count as it does.

A knock [no longer brings him in](../federation/a-knock-cites-the-start.md). If a member's event cites the join, he still enters the room's state, and gets what is sent until he is kicked. That cannot be mended: the same events
come from an honest server in a split, and refusing them would part us from every server that follows the spec. Since then, he is
[kicked at once](../federation/a-backdated-joiner-reads-new-messages.md) if one of our users closed the room.

## Test

`a_join_that_is_backdated_to_a_public_time_opens_nothing_that_we_held` and
`a_backdated_join_opens_nothing_although_later_events_cover_it` in `crates/store/rooms/tests/rooms/readers.rs`.
