# Where streamed and whole answers differ

A random play syncs twice from each of 150 old tokens in forked rooms: once for an answer that is built whole, and once for one that is
[streamed](../docs/overload.md#streamed-answers). In a dozen plays, three things differed. A missing user in `device_lists.changed` would be the worst kind of fault, so each was traced.

| The streamed answer | Cause | Verdict |
|---|---|---|
| Lacks a user in `changed` | That user's member event had been redacted. A redaction is a delta of its key, and the whole answer counts every member delta. The streamed one goes by the key's value, which still names the same event | Neither misses a change of keys or of membership. The whole answer names one user too many, which costs the client a query |
| Adds a room's `name` | It always repeats the present name, since only a later page would show that it was redacted | Intended, and the value is right |
| Adds a user in `changed` | The change came between the two syncs. In each of the three cases that were probed, a sync from the whole answer's token named that user | The play's own race, and no fault |

I did not make the first two agree. Leaving out a delta that only restates an event is unsafe in the whole answer, since deltas with equal memberships are folded, and the restating one may stand for a real one.
Finding such deltas for the streamed answer would make its cost grow with the range.
