# A hole that a client had passed was filled in silence

Found by the independent test of clients, as a lead from random use, which the test of the fixes to delivery then settled.

## How it showed

A server could not fetch another's key. Bob left a room and joined again, and his client paged back to its start. Once the key came, `/messages` listed a message that the
client had never been given, and no sync was `limited`. In random use one room lost 31 messages so. 0.4.0 has it too.

## Cause

Traced from the calls between the servers: the page of history could not be taken without the key, so its hole stayed, and the client was let past it. When the hole was
filled later, nothing knew that anyone had passed it.

## Fix

[Another rule](../../passing-holes.md) has replaced this, and ended what was left.

A reader notes the holes that it passes, in the room. The commit that fills one adds a notice, so sync is `limited`. So does the listing of a fetched message that was
held for its key: that was the first attempt, which did not mend this case and has no test of its own. Both hold from `finalize` on.

Cost: one commit when a hole is first passed, and one more fence for each page that passes one. If the partition takes no write within 1 s, the page is served all the
same, and that hole is still filled in silence.

## What is left

The test of this fix found two rests. A page that ran out of time passed failed holes without noting them. It notes them now, and `fixed/history/many_holes_are_passed_unnoted.py` showed
the fault only on quick cores. And a notice leaves a first sync's timeline empty until someone speaks, as that of a late message did already. No fix was tried for that, and
`filled_hole_empties_a_first_sync.py` was expected to fail.

## Test

`fixed/history/fetched_message_is_listed_late_in_silence.py`, seen to fail without the fix.
