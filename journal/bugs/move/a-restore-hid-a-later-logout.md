# After a restore in a move, a logout at Synapse was never brought

Found by the model-run test of the operator's tools.

## How it showed

A pass brought a new device, the operator restored an earlier backup, and the device then logged out at Synapse. It stayed logged in, and each last pass reported damage.

## Cause

A pass deletes only what its notes name. The restore copied the session from the archive, but copied notes only for accounts that the backup lacked.
The same held for what a failed last pass had written, such as registration tokens and addresses.

## Fix

A restore takes the names of the later notes of every account that a later pass has touched, and of the lists of what a last pass wrote. Their values
become 0, so the next pass sends each thing anew or takes it back.

## Test

`fixed/move/restore_in_a_move_keeps_a_logged_out_device.py --known` in `tests/known_issues`.
