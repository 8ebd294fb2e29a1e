# Figures of 0.6.0

These are the runs behind [the manual's figures](../docs/performance.md) for one machine, the bad ones too. Unless a section says otherwise, the machine was a virtual one with 32 AMD EPYC cores that ran nothing else,
and the builds were plain. Each series had a fresh machine. *Stolen* is the time for which its cores waited for the host's, summed over all of them. Bold figures miss their goal.

## The goals

| Goal | Result |
|---|---|
| A lost zone costs at most 2 s | Met for a kill, and **missed by 0.2 to 0.8 s** for a pause and a cut. **Missed by far** while the host stole time |
| A p99 of 200 ms while it is away, and as it returns | Met in two runs of three |
| The same with 30 rooms each, and at 80% busy | **Missed** for a pause. A cut was not played |
| A tenth of the workers die; a rolling restart | **Not shown**: the one run was disturbed |
| All poll again 30 s after a restart | **31 s**, and **47 s** with 30 rooms, in disturbed runs. [Other runs](a-crowds-reads-in-batches.md#what-it-gained) took 18 to 26 s with 10 rooms |
| Three times the capacity | Prompt held. **The refusals' p99 and the return to normal miss** |
| 90 KiB a device | 65 with 10 rooms, and **96** with 30 |
| Half of 0.5.0's CPU, and two fifths when guided | **Two thirds or a little more.** The guided build was not timed again |
| Three times the peak at a p99 of 100 ms | 96 ms, in one run |
| Pushers cost at most a quarter more | 16 to 23% more, but in one disturbed run on another machine |
| 25,000 deliveries a second for each busy core | **15,300** |
| The slowest group of rooms at 0.4.0's p99, which was 60 to 64 ms | **82 ms**, in one run and not in turn |
| An idle server costs no more than 0.5.0's | Met for CPU and latency. **Its heap is 35 MiB larger** |
| Uneven machines: 200 ms at 60% busy, and every promise at 80% | Met on one seed of two, and **missed at 80%** |

## Against 0.5.0, in turn

`43cc795b` and `05357ff1` took turns, both under the simulator of `43cc795b`. The manual has the command, to which the old build adds `--server`. Each build had a world of its own.

| In the order played | New | 0.5.0 | New | 0.5.0 | New | 0.5.0 |
|---|---|---|---|---|---|---|
| Stolen, of about 11,700 s | 2 | 1 | 1 | 1 | 1,199 | 45 |
| The peak: p50; p99, ms | 22; 49 | 20; 50 | 23; 49 | 20; 46 | 27; **115** | 23; 53 |
| The slowest group's p99, ms | 79 | 90 | 80 | 100 | 204 | 117 |
| Busy cores | **2.88** | 4.35 | **3.05** | 4.19 | **3.26** | 4.67 |
| The workers'; the stores' | 1.79; 0.82 | 2.51; 1.51 | 1.90; 0.86 | 2.44; 1.43 | 2.01; 0.95 | 2.71; 1.59 |
| µs for a response; for a commit | 71; 511 | 91; 874 | 75; 534 | 88; 826 | 79; 589 | 98; 922 |
| A push's p99, ms | 233 | 102 | 234 | 94 | 307 | 109 |
| Killed: slowest delivery; write, s | 0.96; 0.55 | 8.8; 8.0 | 1.17; 0.67 | 10.4; 9.0 | **10.8**; 1.9 | 33; 15 |
| p99 away; on return, ms | 55; 64 | 1,909; 3,654 | 59; 57 | 3,391; 6,881 | **1,688; 2,163** | 10,748; 8,159 |
| Paused: slowest delivery; write, s | **2.43; 2.16** | 11.1; 8.4 | **2.41; 2.20** | 9.8; 7.7 | **45; 45** | 49; 9.8 |
| p99 away; on return, ms | 64; 79 | 2,605; 971 | 53; 62 | 1,802; 901 | **27,787; 8,585** | 3,752; 2,900 |
| Cut off: slowest delivery; write, s | **2.82; 2.52** | 10.3; 9.9 | **2.25**; 1.99 | 11.9; 11.9 | **5.0; 4.2** | 34; 28 |
| p99 away; on return, ms | 59; 75 | 2,654; 362 | 57; 79 | 4,178; 246 | **243**; 79 | 18,743; 5,833 |
| Prompt broke | Never | 118 times | Never | 188 times | **125 times** | 261 times |

No other promise broke. The slowest delivery and write are those of a trial's three phases together.

- **The CPU fell by 27 to 34% in each pair, and the goal was a half.** A response is six times [the bare floor](a-workers-cost-by-the-beat.md#the-roofline) of 12 µs and three times the reckoned one of 25. A commit is nearly three times [its floor](what-is-left-of-a-commit.md) of 185.
- **Short runs flatter.** A peak of 60 s took 2.6 cores twice, and six of three minutes took 2.8 to 3.3. A peak of 60 s also has 5% fewer deliveries a second.
- **A return is now calm.** Before [a returning worker copied its users again](a-returning-worker-copies-again.md), a paused zone came back at a p99 of 401 ms, and one that was cut off at 279.
- **A pause and a cut miss 2 s**, though each had met it once, in the runs below. There each was its play's only trial, and here they were the second and the third, in other zones. The last device polled again after 1.4 to 1.9 s,
  and the simulators were 83 to 164 ms late at their p99, which counts against the server. We have not traced the rest.
- **The third run of the new build is not explained by a profile, only by the host.** A tenth of the machine's time was stolen, a response cost up to 198 µs, and the simulators were up to 1.5 s late.
  No run of 0.5.0 met such a host, so the pair says nothing about which build bears it better. It does show that 30% busy leaves too little room for a lost zone and a bad host at once.

Three earlier runs of `4f2d7c94` had one trial each after the three minutes, and kept every promise:

| A zone is | The peak: cores; p99, ms | Slowest delivery; write, s | p99 away; on return, ms |
|---|---|---|---|
| Killed | **2.78; 52** | 1.09; 0.61 | 67; 62 |
| Paused | **2.78**; 48 | 1.78; 1.63 | 61; **401** |
| Cut off | **2.93**; 49 | 1.87; 1.66 | 60; **279** |

## More load, and uneven machines

These are single runs of `5db284ca`, with at most 40 s stolen in each.

| | Deliveries/s | p50; p99, ms | Slowest write, s | Cores | Prompt broke |
|---|---|---|---|---|---|
| Lived in, `--steps 0.5x15,1x60,3x180`: the peak | 26,715 | 21; 47 | 0.07 | 2.62 | Never |
| Three times the peak | 84,441 | 49; 96 | 0.17 | 5.86 | Never |
| `--steps 0.5x15,3x20,12x60,1x15,1x15`: three times | 78,567 | 49; 93 | 0.13 | 5.89 | Never |
| Twelve times | 102,072 | 57,410; 146,801 | 176 | 9.02 | Never |
| The peak again, from 15 to 30 s after that | 99,566 | **29,753; 85,983** | 100 | 8.60 | Never |
| A sixth of young Tern on 20 cores, for 180 s | 56,205 | 21; 82 in the slowest group | 0.11 | **3.67** | Never |

At twelve times the peak the cluster took 7,920 writes a second, its best, and refused 1.2 million at a p99 of **795 ms**. While it worked off the repeated messages it took 4,300 to 4,900.

The uneven machines played that sixth with five relays and six stores, for 40 s without spells and 240 s with them. A script outside the tree held the nodes back, in the way of [`fleet local --uneven`](../docs/fleet.md#uneven-machines).

| Meant to be busy; seed | Stores and workers really were | p99 when calm; uneven; with spells, ms | Slowest write, s | Handovers | Prompt broke |
|---|---|---|---|---|---|
| 60%; 2 | 67% and 67% | 48; 138; **295** | 1.67 | 15 | Never |
| 60%; 3 | 67% and 66% | 50; 139; 185 | 1.19 | 15 | Never |
| 80%; 1 | 81% and 84% | 51; 1,778; 4,686 | **35** | 24 | **443 times** |

The first two were fuller than the goal asks, by more than its five points. Seed 1 was not played at 60% on this machine. [Another entry](floods-and-full-machines.md#uneven-machines) traces the misses.

## A disturbed series

These are single runs of `5479ee69` with the batched reads of `e13fffe3`. The host stole 580, 436 and 616 s in the three. In the first five minutes the same work cost nearly three times the CPU, so the cluster was behind before any fault.

| Run | Phase | Cores | p99, ms | Slowest delivery; write, s | Prompt broke |
|---|---|---|---|---|---|
| Lived in, `--node-trials tenth,roll,all --away-s 21 --restart-s 12` | The peak, 180 s | 7.93 | 1,450 | 21; 21 | Never |
| | Two workers are killed; stay away; return | 7.7 to 8.0 | 5,997; 3,621; 885 | **14; 14** | **4 times** |
| | The log nodes restart in turn | 6.57 | **326** | 0.95; 0.76 | Never |
| | The relays; the stores; the workers do | 2.5 to 3.2 | 63; 50; 47 | 0.21; 0.23 | Never |
| | All restart, and the last device polls after **31.2 s** | | | 47; 47 | **Once** |
| `tern-pushers.toml` | The peak, 180 s, with 1,456 pushes a second | 3.55 | 128 | 0.40; 0.27 | Never |
| `--rooms 1`, which is 30 rooms each | The peak, 60 s | 3.30 | 83 | 0.33; 0.16 | Never |
| | A zone is killed: away; on return | | 89; 99 | 1.58; 1.24 | Never |
| | Another is paused: the same | | 91; **261** | **2.98; 2.62** | Never |
| | All restart, and the last device polls after **46.9 s** | | | 68; 68 | **17 times**, 13 of them within a phase |

**The guided build was lost to our own time limit.** Its first build took 14.5 minutes beside two others, and we ended the second after 26 minutes in all. That also used up the time for a zone's loss at 80% busy.
So its only figure is [the earlier one](a-guided-build.md#its-gain).

## Memory, and doing nothing

The twelve workers' anonymous memory came to 4,370 MiB near the end of the first run's peak, and to 3,890 on 0.5.0. With 30 rooms each it was 5,890, in the disturbed series. We take off
[a relay's 102 MiB](devices-first-after-a-restart.md#counts-of-quiet-rooms-are-packed) for each process, and divide by 49,800 devices. That leaves 65, 55 and 96 KiB. With nothing taken off, they are 90, 80 and 121.

`43cc795b` and `05357ff1` also idled side by side, on another machine that was running tests. Each had two accounts, and then sent 201 messages to a waiting poll, one at a time and in turn.

| | % of a core, in three spells of 15 s | Delivery: p50; p90, ms | Anonymous memory, MiB |
|---|---|---|---|
| `serve` | 1.95, 1.96, 1.96 | 4.9; 8.2 | 144 |
| 0.5.0's | 1.91, 1.95, 1.98 | 5.0; 7.9 | 109 |
| `cluster up` | 9.92, 8.30, 8.98 | 5.5; 7.3 | 714 |
| 0.5.0's | 10.20, 8.58, 9.21 | 5.7; 6.7 | 664 |
