# A store of a new cluster once never listened

Seen in [one run of CI](../../ci-side-by-side.md), whose log was not kept. **It was not reproduced, and nothing was fixed.**

| Tried | Result |
|---|---|
| 4,000 starts of a store on an empty folder with this build, and 4,000 with release 0.4.0, on five cores that other clusters kept busy | Each listened within 0.7 s |
| Reading what comes before a node listens | It reads its keys and opens its disk. It waits for no other node, and each error ends the process with a message |
| Reading the signals that the simulator, the fault check and `cluster up` send | We found none that goes to the id of a process that ended long before |

Two tests can draw the same loopback address, and the second node then exits. That has a chance of one in 16 million for each pair.
