# A rehearsal spoke for real users, and deleted real files

Found by the model-run test of rehearsals.

## How it showed

It sent a delayed event that had since been cancelled into a real room, fed a bridge and a push gateway, and deleted a file from the shared bucket.

## Cause

Only the archive knew of rehearsals.

## Fix

Each worker has an outlet, which opens on the word of the log's leader. The runner of all background work, the transport to servers and gateways, and the
caller of bridges ask it, so a new duty or request cannot forget to. Deleting a file asks the log. It costs each worker a call every 5 s.

## Test

`a_rehearsal_asks_no_other_server_until_it_takes_over` in `crates/halyard/tests/operations/twins.rs`, `rehearsal_speaks_for_real_users.py`,
`rehearsal_reaches_the_outside.py` and `rehearsal_deletes_a_real_file.py`.
