# A removed node was back in the map when a paused relay woke

Found by the model-run test of storage.

## How it showed

A relay was paused for 5 s while a drained store was stopped and removed. The store then reappeared, no longer draining, and was given replicas.

## Cause

The relay passed on a heartbeat that had lain in its socket, and any heartbeat added its node. In the same way it could bring a dead node back, and begin the wait for its rebuild again.

## Fix

A report says whether the node's own map lists it as live, in a field that was always true before. If it does, and the log's map does not, the report is from before the node was given up, or its node has yet to hear of that.
It is ignored. A node that runs learns the truth from the reply, and reports again at once. One whose map does not follow the log's is believed once it has reported steadily for 3 s.

| Option | Verdict |
|---|---|
| A time in the report | Clocks differ |
| The log calls each node that joins or returns | It is exact, but a restart would bring hundreds of handshakes to the leader, and a node that only relays can reach would never join |
| **The node's own view** | Built. It needs no new format |

A node's very first report is still believed at any age. For that to bring it back, a relay must stay paused from the node's start until its removal. Reports of 0.6.0 are believed as before.

## Cost

A node that returns from a pause or a cut needs a second heartbeat, which takes up to 200 ms.

## Test

`tests/known_issues/fixed/healing/removed_node_returns_when_a_relay_wakes.py`.
`a_report_from_before_a_node_was_given_up_does_not_bring_it_back` in `crates/log/src/map/liveness.rs`.
