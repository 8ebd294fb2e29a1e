# Stubs, and three hops for a body

**Problem.** Two costs grew with the whole server, and no further machine lessened them.

- Every body passed one of four of the stores' relays, and then the top of the workers' tree. Each of the four would send about 27 MB/s at Tern's peak, which is nearly all that a small machine can.
- Every worker read every record, which is 96,000 a second at four times the peak.

To price the second, we sent 8,000 writes a second in Tern's proportions through one worker, and watched another that had no devices. It received 49 bytes for each
record, and took 3.2 to 3.5 µs. By its profile about half of that is the fixed price of beats and timers. So 100,000 records a second would be **4.9 MB/s and about 15% of a core**.
That is scaled up, and was not run at that rate. We had reckoned with a tenth.

## Bodies

| Option | Verdict |
|---|---|
| Stores hand them to the workers' relays themselves | Fewest bytes, but every store has every such relay as a peer in every beat |
| More relays at the top | The log's leader pays for each |
| **A store's relay hands them straight to each workers' relay that wants them** | Chosen. A body takes three hops in any tree, and a parent relay carries none |

In the exchange's simulation the busiest of 4, 8 or 16 stores' relays hands on less than 1.5 times an even share. The price is peers: above twelve workers' relays, a stores' relay
now writes to all of them in each beat. Up to fourteen relays nothing changes.

## Records

| Option | Verdict |
|---|---|
| Send only what is wanted, and say up to where | On paper. A worker that begins to follow a room must then know from which position its want held, and read the stores up to there. Exact would rest on that, and pushers need records whose bodies nobody wants |
| **Send the partition and one hint of what is not wanted** | Chosen. That is 6 bytes for 30 or more. Every reader routes as before, and a want that came late costs a fetch, as it did |

The same worker now receives **36 bytes** for each record. We could see no change in its CPU.

## What is left

**Typing is most of what remains**: three records in ten, of some 90 bytes, and the largest part of that worker's own profile. Every worker still keeps every room's typists.
They have no store to fetch from, so a worker that begins to follow a room would have to get them from its relay, before it answers. To keep Fresh, that is a further round in each cold load and each join.
We would next have relays keep the typists, and make that round while the stores are read.

At four times the peak a worker would so receive about 3 MB/s of records. The log's leader sends whole records to up to sixteen relays, or some 75 MB/s, and so needs more than a small machine.
