# Our last user was out of a room here, and joined everywhere else

Found by [random honest use](../../playing-honest-use.md) with Synapse, and by the model-run test of purges.

## How it showed

A kick or a merge put our last user out, and a later merge brought her back on the other servers. They listed her, and encrypted for her. Here she had left, and could not leave again.

## Cause

Once out of a room, we asked nothing more about it. The merge rested on history that we had been refused, or we refused it ourselves since the room was blocked. A leave that Synapse drops has the same effect.

## Fix

The errand that follows a join now also runs for 20 minutes after our last user has gone, and anew when events still come. It asks for a leave's template. If that cites a join of hers, we take that server's tips,
and the parents of any that borrowed our state. If she is still out, she leaves through that server.

That server may only be behind, and a leave would then cost her a later invite. So unless she left by herself or the room is blocked, it is sent only if no other server that we ask differs or is silent.

It holds from `finalize` on, for four former members and three servers at a time. The cost is eight rounds of two requests for each pair. A server that is out of reach for those 20 minutes is asked again only once someone speaks.

## Test

`our_last_user_comes_back_if_a_merge_that_we_missed_undid_her_kick`, `our_last_user_leaves_again_where_her_leave_was_dropped`, and `tests/known_issues/fixed/moderation/purged_rooms_member_returns_elsewhere.py`.
Seed 148's own graph was not played again, so the fetch of a borrower's parents has no test.
