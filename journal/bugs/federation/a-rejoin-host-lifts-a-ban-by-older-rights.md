# The host of a rejoin lifted a ban by the banned user's older rights

Found by a model, while fixing [the puppet](a-rejoin-host-lifts-a-ban-through-a-puppet.md). Release 0.6.0 has it.

## How it showed

We saw Bob, a moderator, banned. The state from our rejoin's host followed that ban, but had power levels by Bob that cited his
earlier join. They promoted Sam, who lifted the ban.

## Cause

Every value of the host's descended from ours, and each event passed the auth rules by what it cited. So nothing was upheld.

## Fix

Each new event behind a changed value is judged, oldest first, by the last membership and power levels that we knew in the host's
own lines, or by their sound successors. One that fails does not count as later than our value, unless its sender has soundly got
the rights back. Our value is then upheld or overruled like any other.

An honest change that crossed a ban or a leave fails too, and is left to the resolutions. The first form gave both sides of those
our membership of the sender. That upheld old power levels where Bob had only left, and in room version 12 it let his unban of
another user win, since a resolution there ignores what is not in conflict. The host's side now has the older rights that it cites.

The cost is one more auth check for each new event behind a changed value, at the rejoin and, while a value is upheld, at each
change of state. Such an event can still set a key that had no value. A room in which 0.6.0 has lost a ban is not mended.

## Tests

`a_host_that_admits_a_ban_cannot_lift_it_by_an_event_that_cites_older_rights` and
`honest_changes_by_a_user_whose_removal_we_knew_uphold_nothing` in `crates/store/rooms/tests/rooms/rejoins.rs`.
