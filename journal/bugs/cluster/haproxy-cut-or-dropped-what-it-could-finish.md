# HAProxy cut requests that a stopping node would finish, and did not repeat some writes

Found by the model-run tests of clients and of outside programs.

## How it showed

In a rolling restart, joins and uploads were cut about 1.3 s after SIGTERM, although the node gives them 5 s. And a message whose body came 20 ms after its
head got an HTML 502 when its node died, where others were sent to the standby.

## Cause

A stopping node closes its port, so two checks failed, and `on-marked-down shutdown-sessions` cut all its requests. HAProxy repeats only a request that was whole
when it was first sent, and the file waited only for the bodies of reads.

## Fix

The script cuts a node's requests itself. It waits 6 s if the node refuses connections, since such a node has either died, and so closed them, or is finishing
them. One list of repeatable requests now decides both the wait for the body and the repeat, and it has gained delayed events.

A request of over 31 KB is still not repeated. A larger buffer would be held by every parked poll.

Our first fix read only the text of the last check, which HAProxy empties while the next is under way. CI showed that on a busy
machine.

## Test

`stopping_nodes_requests_are_cut.py` and `write_in_two_packets_is_not_repeated.py`, on HAProxy 2.6 and 3.2.
