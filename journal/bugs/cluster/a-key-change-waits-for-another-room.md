# A deleted device was not announced in healthy rooms while another room was down

Found by the model-run test of containment.

## How it showed
Ann had a room on a dead partition, and deleted a device. Bob, who shared only a healthy room with her, was not told, and would have gone on encrypting for it.

## Cause
The job listed all her rooms before it told any. And a later change waited behind an earlier one that was stuck.

## Fix
Each partition's rooms are listed, told and retried apart, so a healthy room gets one note however long the outage is. Their servers are
told 250 ms later at most. Signatures go the same way. Profiles, deactivations and watches are also carried to each partition apart.

Once a queue has been stuck for 500 ms, later changes of keys, signatures and deactivations are tried out of turn, and again in their turn.
A server that is reached only through the dead room may then miss the earlier update. It gets the later one, which has it fetch all the keys.

The request still gets 503, since the dead room's members have not been told.

## Test
`each_job_that_may_run_ahead_of_a_stuck_one_does_and_no_other` in `crates/store/partition/tests/replicated`, and
`tests/known_issues/fixed/accounts/key_change_waits_for_another_room.py`.
