# Parking polls outside `hyper`

Most of a sync node's connections do nothing but wait, and the goal is 8 KiB for each.

| Option | Verdict |
|---|---|
| `hyper` holds the connection throughout (tag `baseline`) | Built. Its buffers live as long as the poll |
| `hyper` parses every request; at a `/sync` we take the socket back and write the response ourselves | Built (`54b77d0`), and kept until `2ffad7d` |
| **`httparse` reads every head. We answer a `/sync`, and lend the socket to `hyper` for one request of any other kind** | Chosen (`2ffad7d`) |
| Our own HTTP server for all requests | On paper. Chunked bodies and `100-continue` are `hyper`'s to get right |

## Taking the socket back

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

## Lending it instead

The first design still built and dropped `hyper`'s buffers, header map and timer for each poll. We had feared a second
parser facing the internet, but `httparse` is the one that `hyper` uses. Reading heads first also mends a wart: `hyper`
answers an oversized head with a bare 431 and offers no hook, and now it never sees one.

The hard part is to learn when `hyper` has finished one request, and whether the connection is fit for another.

| Option | Verdict |
|---|---|
| Shut it down gracefully once the response has begun | On paper. We could not tell our shutdown from its own wish to close, so an unread body might be taken for a request |
| Leave it the connection until the next `/sync` | The first design. Heads are then read in two places |
| **Show it a stream that ends where the request does** | Chosen. It reads past that end only when it wants another request |

The end comes from one plain `Content-Length`. A request with anything else, such as a chunked body, is served and its
connection closed, so the two parsers never have to agree about a doubtful length. The other price is that a handler no
longer stops when its client hangs up. A poll still does.

Setting `hyper` up for each request costs less than the timer that it no longer needs. Over 200 kept connections,
`GET /health` took 24.8, 24.6 and 25.0 µs of server CPU before, and 23.3, 21.8 and 22.5 after, in alternating runs. A
parked poll fell from 6.2, 6.8 and 6.1 KiB to 4.7, 4.1 and 4.5, with
[the other changes of that commit](where-a-delivery-spends-its-time.md).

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
