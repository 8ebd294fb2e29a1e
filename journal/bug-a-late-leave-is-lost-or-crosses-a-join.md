# A leave that was owed to another server was dropped, or undid the user's next join

Found by the model-run test of the fixes to federation.

## How it showed

A declined invite stayed when a neighbour joined before the leave was delivered. A failed join stayed if the user had once
been banned. A leave that was slow on its way won over the user's second join, which had got 200.

## Cause

The errand ended on any membership but a leave, also on the very invite that it was to end. And it looked for handshakes only
before it sent, so one could begin while its request was under way.

## Fix

The errand remembers which invite or knock it ends, and leaves by the usual way if we are in the room by then. A ban counts
as a leave. While it sends, it holds a mark for which that user's next handshake waits. A request that arrives after we have
given up on it can still cross a join.

While we are in the room it sends nothing. A new invite is then only held, so the errand did not see it, and declined that one.

A leave that is still in the queue could cross the user's next join too. The other servers then took the join back when the room closed. If
the host's template does not cite that leave, it is now sent ahead of the queue, and the template is asked for again.

## Test

`a_declined_invite_that_a_neighbours_join_brings_back_ends_again`, `a_decline_that_is_still_owed_ends_no_later_invite` and
`a_rejoin_follows_the_leave_that_is_still_in_the_queue` in `crates/halyard/tests/errands.rs`.
