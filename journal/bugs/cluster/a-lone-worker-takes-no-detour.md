# A lone sync node takes no detour to the log

Found by the model-run test of recorded requests.

## How it showed
A cluster has one log node, three stores and one sync node. The link between the sync node and the log breaks. Every request gets 503 until it
heals, although both reach every store. With a second sync node, requests go on.

## Cause
With no other node of its roles, the sync node's go-betweens are stores. A store keeps no tail of the feed, so its hub closes any line that
reads it (`Hub::receive_up`).

## Fix

| Idea | Verdict |
|---|---|
| A store keeps such a line | Fences would be answered, but no feed would come, so the worker could never reach them |
| Every store follows the feed | Each store would take in every record and keep a tail, for a layout that already has one point of failure |
| A store follows the feed while a reader asks for it | Built. When the last such reader has gone, the store opens its own line afresh. Stopping and starting the feed on one line could cross records in flight, and leave its tail stuck |

## Test
`tests/known_issues/fixed/rooms/lone_worker_takes_no_detour.py`.
