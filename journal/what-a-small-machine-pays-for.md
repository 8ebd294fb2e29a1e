# What a small machine pays for

**Problem.** At half of Tern's peak a worker was 86% busy, and only 23 of those points were our process. 21 were stolen by the host, and
the rest was the tunnel and the kernel. The bare long poll of [the roofline](the-roofline.md) reaches 16,000 a second on such a machine, so why
did ours drown at 3,000? We had guessed at packets, and at our own code.

## The floor, measured as we use it

That floor had one client machine. We ran it again on 20 one-core machines at once, with 7,500 parked polls each and 1,200 bytes an answer,
and varied two things. Each figure is the median machine's busy and stolen time, over 3 or 4 s.

| Answers a second | Written | 13 client machines | 2 client machines |
|---|---|---|---|
| 2,400 | Every 1 ms | 0.66 | 0.56 |
| 2,400 | In bursts, every 8 ms | 0.42 | 0.25 |
| 4,500 | Every 1 ms | 0.84 | 0.70 |
| 4,500 | Every 8 ms | 0.56 | **0.30** |
| 4,500 | Every 16 ms | 0.40 | 0.23 |
| 8,000 | Every 8 ms | 0.86 | 0.42 |
| Saturated at | | 11,400 a second | 15,800 |

**The machine pays for each peer that it talks to at each moment: about 200 to 250 µs with the replies, whether for one packet or twenty.**
The tunnel runs in user space, and makes one message of what is waiting for one peer. A packet within such a message costs about 13 µs.

| Also tried, at 4,500 every 8 ms with 13 clients | | Verdict |
|---|---|---|
| One system call for a burst, with `io_uring` | 0.51 | Too little for a second way to write |
| Delaying acknowledgements with `TCP_QUICKACK` | 0.48, but only 2% fewer packets | Within the noise. A third of a worker's packets acknowledge a poll that then parks |
| Sleeping between bursts, instead of reading | 0.58 | No gain |
| Answers of 300 bytes | 0.56 | Bytes are free |

Stolen time is the host's limit of one core, which also covers its work for the machine's network. It comes as stalls of tens of milliseconds, so
the p99 rises long before the machine looks full from inside.

## What followed from it

- A worker should write in one burst for each packet of the feed, and the feed should come in one packet for each round. See [asks climb in a wave](asks-climb-in-a-wave.md).
- Our 60 simulators each talked to every worker, which alone would fill a worker at the peak. An operator's workers talk to a few load
  balancers, and a real network card does not charge by the peer. So the simulator now gives each machine one range of shards. The traffic is the same, and
  both layouts are reported.
- [Commands through the relays](routes-for-bodies-and-commands.md#commands) were built, and gained nothing overall.

## Closer to a real worker

Later runs had two client machines that spend 40 to 60 µs on each answer, and bursts every 13 to 16 ms.

| At 4,500 a second | Busy and stolen | Verdict |
|---|---|---|
| Each next poll leaves at once | 0.35 | |
| The server delays its acknowledgements | 0.29 | Kept, on a busy worker of one core |
| The client also sends a batch's next polls together | 0.23 | The simulator does so |
| The same, and the server computes for 50 µs an answer, which alone is 0.23 | 0.56 | |
| The same, with one `io_uring` call for a burst | 0.46 | Not built. It is a second way to write, for kernels and containers that allow it |

Having just computed, a process is pre-empted by the tunnel at each packet. Lowering its nice value on half of 75 workers changed nothing: 0.77 busy either way.

A worker at 2,850 responses a second was 74% busy. Halyard took 27 of those points. The floor at that rate explains about 28 more, and by the
price above its commands take 10, its clients' writes 5 and the feed 4. **Even a worker that cost nothing itself would be about three quarters busy at the peak on 77 machines**, by this arithmetic.
