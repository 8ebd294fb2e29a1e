# A pledge was left with the node that died

Found by the model-run test of recovery.

## How it showed

One of three log nodes got SIGTERM, and another died while it was down. Half the time, everything then waited for an operator.

## Cause

A stopping replica left its pledge with one peer.

## Options

| Option | Outcome |
|---|---|
| Leave it with both | Unsafe. B starts with C while A is cut off, and writes. It then returns to its disk from the stop, and starts with A while C is cut off. A and that disk are as they were, so no rule among the three can allow the first start and refuse the second |
| Take a refused connection as proof that the other's copy is gone | Rejected. A firewall refuses too |
| A majority of other nodes decides | Rejected. Where stores share the log's machines, a reboot would end pledges that hold today |
| **Any one arbiter upholds the first pledge, and all must agree to the spare** | Chosen |

## Fix

From format 6 on a pledge names up to three stores without the log role as its *arbiters*. A stopping replica leaves a spare with its other peer, and the
arbiters let only one of the two count.

## Cost and what is left

A pledge now lapses if all its arbiters restart while its giver is down. The spare needs them all to run on. Three nodes that have every role have no
arbiter, and by the first row can do no better than before.

## Tests

`a_stopped_log_node_goes_on_with_either_peer_and_then_never_with_the_other`, which also plays the first row, and the model `arbiters`.
