# A user who left another server's room after a backup is in it again after the restore

Found by reading the code. It is fixed where an archive knows of the leave, which a restore then [repeats](../../amending-a-restore.md).
`tests/known_issues/fixed/restore/restore_ignores_what_the_archive_knows.py` shows that.

## How it shows

The restored server has its last member joined. The room's other servers send it nothing, and soft-fail what that user says.
`tests/known_issues/operator/restore_undoes_a_remote_leave.py` shows it. If another of our users is still in the room, the next event brings the leave back.

## Why there is no fix without one

The leave is only on other servers, and we do not know its id. Synapse refuses a server that has no member in the room every request for its events
or state, so the leave cannot be fetched. In a room that takes invites only, all that we can learn is a 403 from `make_leave` or `make_join`.

Now take a user who never left, in a room whose other server has itself been restored from before the join. Our backup is the same, and so is every
answer. There the join is acknowledged and must stay, and her next message brings it back to that server. So a rule that ends the first membership ends
the second too, and lets any server put our users out of a room by a refusal. Ending an invite on that word can be undone. Ending a join cannot.
