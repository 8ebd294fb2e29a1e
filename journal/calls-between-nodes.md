# Calls between nodes

## The problem

Every hop of a write is a call between nodes, and the target machines have one core on which a small socket write
was measured at about 38 µs. One write a call would cap a node at 26,000 calls/s before it did any work. Two promises
also land here: nodes must authenticate each other by default, and a paused node must be given up on within a few
hundred milliseconds, although a legitimate answer can take seconds.

## Transport

| Option | Verdict |
|---|---|
| gRPC (`tonic`) | On paper. It needs a second definition of every type, or opaque bytes inside protobuf. Its keep-alive closes the whole connection, with no deadline of silence for each call. |
| QUIC (`quinn`) | On paper. Streams would replace our lanes, but per-packet work in user space is the wrong trade on one core. |
| `postcard` frames over `tokio-rustls` | Built. |

Callers encode their own frame and append it to one buffer. The writer yields once, then writes all that has gathered.
Echo over loopback TLS, with caller and callee sharing **one thread** (shared 32-core EPYC VM, `opt-level = 2`, one run):

| Calls in flight | Payload | Calls/s |
|---|---|---|
| 1 | 100 B | 52,000 |
| 16 | 100 B | 510,000 |
| 256 | 100 B | 943,000 |
| 256 | 1,000 B | 374,000 |

The first row is the cost without coalescing. The others are why no hop needs a batching timer for the socket's sake.

## Telling slow from dead

A timeout cannot do it: 300 ms would fail a 20,000-member merge, and 10 s would miss the failover goal. So a connection
with calls waiting pings after 100 ms of silence, and each call says how much *silence* it will bear. Three details:

- Silence is counted in our own 50 ms ticks, not read from a clock. Otherwise a node that wakes from a pause would blame
  all its peers at once.
- Any bytes count as life, and a callee that is midway through a large frame sends pongs unasked. Otherwise a 7 MB
  transfer would look like death. This is why we drive `LengthDelimitedCodec` ourselves instead of using `FramedRead`.
- A connection that is already silent fails new calls at once. That is most of "remember dead replicas".

The cost: a round trip above 200 ms looks like silence. Halyard is for one region. Pings alone did not tell a dead
peer from a swamped one, which led to [congestion control](congestion-control.md).

## Identity

| Option | Verdict |
|---|---|
| An operator's CA and a certificate for each node | On paper. One node can be revoked, but there is more to set up and renew, and expiry makes the cluster depend on clocks. |
| Raw public keys in TLS | On paper. In `rustls` it means writing our own verifiers. |
| One Ed25519 key and self-signed certificate, derived from the cluster's secret | Built. Stock verifiers, with a fixed time. |

Every holder of the secret is equally trusted, and changing it means restarting every node.
