# A user who left another server's room after a backup is in it again after the restore

Found by reading the code. It is open.

## How it shows

The restored server has its last member joined. The room's other servers send it nothing, and soft-fail what that user says.
`known_issues/operator/restore_undoes_a_remote_leave.py` shows it. If another of our users is still in the room, the next event brings the leave back.

## Why there is no fix

The leave is only on other servers. We do not know its id, and no request lists what came after an event. All that we could learn is a 403
from `make_leave`. A server gives the same answer if it blocks us for a while, or has itself been restored from before the join. Ending an
invite on that word can be undone. Ending a join cannot, and would let any other server put our users out of a room.
