# A sync node that could not send stayed healthy, and a cut-off one kept its writes waiting

Found by the model-run record of clients. It met the first fault through one-way cuts, and the second was seen in the last record of 0.6.0.

## How it showed

A sync node heard the cluster, but nothing that it sent arrived. Its `/health` stayed 200, so its devices got messages 10 s late.
A write that was sent straight to a node that was cut off both ways waited 4.5 to 10 s for its 503.

## Cause

A node judged its touch with the log only by hearing the feed. And it could not tell its own cut from a hiccup of the log, which
is worth waiting out, so a request waited 3 s for the stall to end, or 10 s for a partition's leader.

## Fix

Each packet between nodes already echoes the last one that its sender has heard. A sync node is now *cut off* if it has had no
answer from the log, and no such echo from outside its zone, for 1.5 s. That stalls its feed, and ends each request's wait for a
fence, a partition or an append. Background work waits on as before.

| Considered | Verdict |
|---|---|
| Stall whenever the log has not answered for 1.5 s | On paper. Behind a full relay, all readers would fail their checks together and be cut by the balancer |
| Stall when the map lists the node as down | On paper. That takes 3 s, and a node that is cut both ways never hears of it |
| Count an echo from any node | A zone is cut off together, and its nodes hear each other |

## Cost

Nothing while the log answers. After half a second without any sign, a sync node makes up to three small calls every 200 ms.

## Test

`sync_node_that_cannot_send_stays_healthy.py` and `write_waits_on_a_cut_off_sync_node.py`, in `tests/known_issues/fixed/healing/`.
`witnesses_are_of_other_zones_if_one_there_could_take_over_and_none_if_nobody_could` is in `crates/base/cluster/src/reach.rs`.
