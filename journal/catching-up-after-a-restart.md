# Catching up after a restart

**Problem.** After a whole restart on 82 one-core machines, with 72,000 devices, 13 polls stayed blocked for 2.0 to 2.2 s.
Bodies were fetched within 0.5 s, so we inferred that the wait was for reads of the store. A device's first answer was made
as of a position from before its user was loaded. Its next poll then had to read the store too, behind every other
device's catch-up.

**Our wrong guess.** Like violations had shown on one overloaded machine, and we had put them down to starvation.

**What we built.** The first answer waits for the load and is made as of a later position, so the next poll needs no
read. A worker runs 64 catch-ups at a time, so that they queue there and not in the stores. A turn lasts at most 1 s, so
that users of a dead partition keep nobody out. We built no other design, and tuned neither number.

| A whole restart, one run each | Prompt broken | All polling again |
|---|---|---|
| Before: 72,000 devices, 53 service machines | 13 times | 16.9 s |
| After: 60,000 devices, 44 service machines | never | 8.5 s |
| After: 150,000 devices on one busy machine, the simulator over 5 s late | once | 20 s |
| After: 240,000 devices on one machine | never | 15 s |

Other changes lie between the first two rows. The limit does not cover loading users, which is what
[collapsed with 460 workers](climbing-to-tern.md#974-machines-3-log-100-relays-300-stores-460-workers), and
[has bounds of its own](cold-loads.md#not-feeding-an-overload).

## A restart under load

On 276 one-core machines that were 90% busy, with 162,000 devices, a whole restart never recovered. About 65,000 writes
had been saved up meanwhile.

| Seen in the first 66 s | Cause | Now |
|---|---|---|
| The worst stores answered about 300 queries a second, after waits of 10 to 21 s | Four quick queries were let through for each pass of the run queue, and with every connection busy a pass was long | They get as much time as the pass took, up to 15 ms |
| Every saved-up write reached the stores at once | Nothing bounded them | Sends, typing, receipts and markers wait at the worker: 4,096 in the cluster, and at least 32 for each worker |
| 578,000 answers of 503, and 962,000 loads of accounts | A refused client turns to another worker, which loads it again | Loads and catch-ups are tried for 25 s |
| 172,000 acknowledgements of to-device messages | A new worker passed on every device's cursor | Only if the store holds a message |

We reproduced a mild form with 39 nodes restarted on four cores, 24,000 devices and 12 s of saved-up writes. One run each,
on a busy machine, and other changes lie between the two builds. With so few workers and clients the bound on writes
hardly applied.

| | Mean wait of a query | Prompt broken | Longest time without a poll, the 12 s included |
|---|---|---|---|
| Before | 431 ms | 6 times | 35 s |
| After | 58 ms | never | 21 s |
