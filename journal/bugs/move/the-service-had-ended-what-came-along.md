# A move brought what Matrix Authentication Service had ended

Found by the model-run test of outside programs, with the service's schema and made-up rows.

## How it showed

- The refresh token of an app without that grant, which the service refuses, opened the account after the move.
- A device that was logged out at the service after Synapse had stopped kept its keys and its pusher, and was pushed messages.
- An account that was closed in that time stayed in its rooms, and its request for erasure was lost.
- A user whom the service had unlocked came locked by Synapse's old flag. The service's registration tokens were dropped in silence.

## Cause

The import took rows from both databases without asking which of the two decides. The service records an end at once, and leaves a job to tell Synapse.

## Fix

For a user whom the service knows, it alone decides on locks. A device whose sessions there have all ended does not come, and neither does its pusher.
An account that only the service has closed comes locked and empty, and gets an ordinary deactivation as the move ends, with an erasure if the job asks
for one. That waits for the end because leaving rooms cannot be taken back. A refresh token needs its app's grant. Registration tokens are counted as left behind.

A move that 0.6.0 has ended is not mended, since that would take the service's database.

## Test

`tests/clients/test_move_mas.py`. No test runs the service itself.
