# A worker that is far behind reads rows that are newer than its token

Found by a model's reading of the code. Open.

## How it showed
It has not been shown. A store can take back its last 1,024 commits, and a read mark keeps its last eight values. A reader who is further
behind gets keys, profiles, aliases or marks from after its horizon. An answer also has the typists of the moment, not of its position.

## Cause
These values are overwritten without end, so their whole past is not kept.

## Fix
None. Such a value is committed, and a later answer tells of the change as usual. Refusing the read was weighed: its caller then asks with a
newer horizon, and gets the same value. Starting the whole answer again would leave a worker that stays behind with no answers at all.

## Test
None. It needs a fault at an exact moment.
