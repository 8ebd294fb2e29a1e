# A server that was down for a week got nothing more

Found by the model-run test of connectors.

## How it showed
A server returned after eight days. It got what had been set aside, but no new event or to-device message until our node restarted, and was still listed as failing.

## Cause
A failure stalled the backlog, so that it took in no further row. Only a delivered transaction ended that. Giving the last one up left none to deliver.

## Fix
The stall ends with its transaction, however that ends. So the rest of the queue is now cut down too, at one failed request for each transaction.
Any request that the server takes counts as its return. `servers health` now gives the age of the oldest payload that failed, and not of the newest.

Nothing was stored wrongly: the rows stayed in their queues.

## Test
`a_server_whose_queue_was_cut_down_is_sent_to_again_when_it_returns`, and `fixed/federation/oldest_owed_is_the_newest.py`.
