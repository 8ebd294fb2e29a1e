# The roofline of a write and of a delivery

Release 0.1.0 needed 870 one-core machines for Tern's peak, and a bare long poll would serve it on 24. This page prices
each step as it was and as it could be, so that the largest gap is taken first.

## What a small machine can do

| | Measured |
|---|---|
| Bare long polls, 400 bytes in and 1,500 out | 17,000 to 24,000 a second, so 42 to 60 µs each with the kernel and the tunnel |
| A lone packet, which wakes the machine | 55 to 170 µs |
| Bytes, in 1,500 messages a second to twelve connections | 30 MB/s left it 15 to 17% busy, 60 MB/s 23%, and 120 MB/s 71%. It was full at 182 MB/s |

The last row is one run of four seconds at each size. The kernel samples its load by ticks, which a periodic sender
aliases: two points of the same run read 2% and 40% at 3,000 messages a second. So only the saturation point is firm.

**We had believed that such a machine moves 33 MB/s**, and had [ruled out pushing bodies](how-bodies-reach-workers.md) by that
figure. With large packets it moves five times as much. Bytes in a packet that is sent anyway are nearly free.

## One write, with 80 workers, 24 stores and 10 relays

These are counts from the code and arithmetic on `tern.toml`, not measurements. A packet is *lone* if this write alone
causes it. A message or a receipt in a room of 140 to 300 members reaches about 60 devices on 42 workers.

| | Message, was | Could be | Receipt, was | Could be | Typing, was | Could be |
|---|---|---|---|---|---|---|
| Calls to stores before the write | 1, and a quorum round | 0 | 0 | 0 | 2 | 0 |
| Calls to stores for the body | up to 42 | 0 | up to 42 | 0 | | |
| Lone packets between nodes | about 130 | 2 | about 130 | 2 | 3 to 6 | 0 |
| Wake-ups of a store | about 45 | 1 | about 45 | 1 | 1 to 2 | 0 |
| Crossings of the network in series | 18 | 18, all but two in packets that leave anyway | 20 | 18 | 16 | 14 |
| Bytes between nodes | 66 KB | 80 KB | 9 KB | 11 KB | 6 KB | 6 KB |
| Stores' CPU, with the copies | 1 ms | 0.3 ms | under 1 ms | 0.2 ms | two reads | 0 |
| Workers' CPU for each response | 250 µs | 42 to 60 µs | the same | the same | the same | the same |

## The gaps, largest first

| At the peak | Was | Floor | Why |
|---|---|---|---|
| Fetches of bodies | about 240,000 a second, of three packets each | 0 | They were 40% of a worker's packets and 65% of a store's, and cannot batch: a worker wants 0.7 bodies of one store in 8 ms |
| Commits | 17 cores | 5 | Rows, point reads and allocation |
| Responses | 30 to 37 cores of our own code | 16 to 22 in all | Allocation, tasks and `hyper` for each write |
| Reads before writes | 23,000 a second | 0 | The worker already knows the answers |
| Every worker reads every record | 2 to 3% of a worker | 0.4% | It grows with the traffic and not with the cluster, so it matters only at several times the peak |
