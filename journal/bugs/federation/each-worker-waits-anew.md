# A server that one room put off stayed blocked for far longer than two minutes

Found by the model-run test of several servers.

## How it showed

With twelve workers and one event whose key was gone, a healthy server got 503 for 856 s. With fetches that hung in 40 rooms, it was still blocked after 270 s.

## Cause

Each worker began the two minutes anew, in its memory. And they began only when a fetch failed, while the sender hung up before that, which ended the request.

## Fix

The start is stored with the room, from `finalize` on. Events also count as put off once they have taken 5 s, and go to the inbox when the two minutes are over, while their
fetch goes on. The two cases now end after 136 and 131 s. It costs a small commit for each such failure, and one every 5 s while a fetch lasts.

## Test

`each_worker_waits_anew_for_a_key.py` and `hanging_fetches_outlast_every_transaction.py` in `tests/known_issues/fixed/`.
