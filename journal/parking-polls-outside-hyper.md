# Parking polls outside `hyper`

Most of a sync node's connections do nothing but wait, and the goal is 8 KiB for each.

| Option | Verdict |
|---|---|
| `hyper` holds the connection throughout (tag `baseline`) | Built. Its buffers live as long as the poll |
| **`hyper` parses every request; at a `/sync` we take the socket back and write the response ourselves** | Chosen (`54b77d0`) |
| Our own HTTP parser and event loop | On paper. It would save part of the 12% that `hyper` and the query string take, for a second parser facing the internet |

`halyard serve` on 8 cores, three alternating runs of `baseline` and `06ffcbb`. The host was short of CPU and a second
workload ran on other cores, so the times are only good for comparing the two.

| | In `hyper` | Outside |
|---|---|---|
| `wake-10k`: KiB a parked poll | 23.7, 25.2, 25.2 | 5.7, 8.3, 6.1 |
| `wake-10k`: peak MiB | 567, 554, 586 | 377, 394, 397 |
| `wake-10k`: µs a delivery | 68, 68, 76 | 61, 70, 76 |
| `wake-10k`: last answer, ms | 178, 194, 177 | 165, 187, 205 |
| `steady`: µs a delivery | 30.1, 29.2, 27.9 | 29.7, 27.7, 26.7 |

Memory fell to a quarter. We feared that setting `hyper` up again for each request would cost time, and cannot see it.
On a quiet machine the figure was later 5.1, 5.5 and 5.1 KiB.

## What the figure counts

The growth of the server's resident memory from the last join until every poll is parked, over the number of devices.
So it has the connections, the worker's lists of rooms, and all that the initial syncs left in the worker's and the
store's caches. It lacks the kernel's sockets and the sessions, which joining had already loaded, and memory that set-up
freed is used again unseen. It also moves in huge pages of 2 MiB. With `steady`'s 2,000 devices that is noise (0 to 16.5
KiB for one binary), so quote it only from 10,000 devices up. With 50,000 on a cluster it was 7.0 KiB.

## What owning the socket cost

`tests/connections.rs` covers what `hyper` used to: pipelining, requests cut at every byte, HTTP/1.0, bodies, hang-ups,
slow readers and draining. Writing it showed one fault. We watched for a hang-up by peeking, so a client that sent
anything more and then left kept its poll until the timeout. Up to 16 KiB of such bytes are now set aside.

## Slow readers

We had assumed that sharing a response's blocks made slow readers free. But the kernel copies what it is given: 200
clients that did not read a 7 MB response held 539 MiB of send queues. With `TCP_NOTSENT_LOWAT` at 128 KiB they hold 25.

Bytes that are a response's own, such as a long timeline, had no bound but the number of connections. After 5 s they now
count against 512 MiB for the node, and a reader that does not fit is dropped. Counting from the start would let slow
readers keep quick ones out. Responses other than `/sync` are not counted.
