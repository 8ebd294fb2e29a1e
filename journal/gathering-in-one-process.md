# Gathering in one process

Runs that alternated with 0.1.0 on a quiet machine showed `halyard serve` slower on less CPU, so it was waiting rather than
working. The node's line to its own log did not gather, but the log's hub still held writes and fences for 4 ms before
its quorum. In one process that saves no packet. Now a log with a single reader does not gather.

Medians of three runs of 10 s. Each pair of columns alternated on one machine.

| | 0.1.0 | Gathering | 0.1.0 | Not gathering |
|---|---|---|---|---|
| `steady`: p50, p99, ms | 15, 30 | 22, 36 | 14, 31 | 14, 29 |
| `steady`: CPU a delivery, µs | 28.4 | 24.4 | 26.6 | 25.6 |
| `initial-sync`: median, ms | 8.8 | 13.1 | 7.3 | 7.9 |
| `pairs` at 18,000/s: p99, ms | 178 | 65 | 51 | 48 |

Nothing else was tried. A default cluster still gathers: `mixed` has a p50 of 19 ms against 0.1.0's 13, on 3.7 cores against 4.9.
