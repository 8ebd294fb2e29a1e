# We acknowledged messages that every other server would hide

Found by [random honest use](../../playing-honest-use.md) with Synapse, and by a model's review of the limits.

## How it showed

Synapse closed a room while our users joined, and its merge put them out. It then refused us the history of that closing. They stayed joined here, and each message got 200.

## Cause

No event that we could place said that they were out. [A leave of our own was tried](../sync/a-user-removed-by-a-merge-is-not-told.md#what-is-left), and did harm where the host was only behind.

## Fix

The errand that follows a join already asks for a leave's template. If every server that it asks denies our first member, and one that is in the room denies the others, messages get 403 with the advice to leave and
join again. That can be taken back: an empty event goes out first, which heals a host that has lost our join, the question is repeated each minute, and the refusal lapses after 150 s without an answer.
A denial counts only once that server has taken our members' joins. At first it did not, and the model-run test of the fix had an honest member refused.
It holds only for the joins that were denied. At first it held for the room, and the model-run test of clients had a user refused who had joined since.
State and redactions are still taken, and a delayed message that falls due fails. A server that refuses us history has the errand start anew.

It holds from `finalize` on, in rooms that we joined through another server, with up to 20 users of ours. Until the next question, which is a minute after the join and at most a day apart, messages still get 200.
The cost: our users in such a room cannot write to each other either, and where one server is the only other, it can bring that about by lying.

## Test

`messages_are_refused_only_while_every_other_server_denies_our_membership`, and `queued_join_refuses_an_honest_member.py` and `new_member_is_refused_as_unheard.py` in `tests/known_issues/fixed/`.
