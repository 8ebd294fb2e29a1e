# Counting every delivery without becoming the bottleneck

## The problem

A speed figure means little unless every answer was checked and the load generator was not the limit. The goal is 170,000
deliveries/s on one machine, and later 600,000 devices over many, where the device that receives a message is in another
process than the one that sent it.

## What we chose

**Each message carries its own number and scheduled time.** A table from event id to send time (on paper) needs a shared
look-up for each delivery, does not work across processes, and races: the event often arrives before its id is
acknowledged. The schedule follows from the seed alone, so every slice numbers every message alike and knows how many its
devices are owed without asking.

**Each device keeps a few words a room**: the first number still missing, the numbers ahead of it, and a hash of the order.
That finds any loss, doubling or disagreement about order, on all devices and across slices. The checks that take locks
and keep state run only on the audited share.

**A `limited` timeline is completed from `/messages`.** Excusing gaps (on paper) would let an overloaded server drop
messages and still pass, exactly when we most want to know.

**One hyper connection a device, driven by the device's own task**, with JSON parsed into borrowed slices. Writes share a
pool of at most 1,024 connections. The schedule runs on a thread of its own, because the runtime's timers are a
millisecond coarse.

**Slices meet in a room on the server under test.** A coordinator (on paper) would be one more address to configure, and
the server is the one thing that every slice can already reach.

**Slices take blocks of accounts.** We first dealt out every N-th account, which balances load perfectly. But then a small
room has at most one member in each slice, and no slice knows both when a write was acknowledged and when it arrived, so
Fresh and Prompt would hardly be judged at scale. With blocks of 512, most small rooms lie within one slice.

## Measured

Release build, on a 32-core machine that other work kept at a load average of 50 to 100. The CPU costs are usable; the
latencies of these runs are not, and the report said so for the steady run.

| Workload | Deliveries | Simulator CPU |
|---|---|---|
| `steady.toml` | 170,020/s, 6.9 a response | 7.9 µs a delivery, or 1.3 cores |
| `wake-10k.toml` | one a response | 38 µs a delivery |
| `wake-200k.toml`, 14 processes | one a response | 45 µs a delivery |

At one delivery a response, 170,000/s would take about 6.5 cores. We have not run that on a quiet machine.

## What went wrong

- **A restart raced the kill.** `forks-10k.toml` first failed with "address already in use". We had waited for each killed
  process to become a zombie, but Linux shows that as soon as the first thread has gone, while the others still hold the
  sockets. It never showed with 72 devices. The launcher now waits for every thread.
- **The launcher's port was taken.** It asked the kernel for a free port and released it for the server, and about one test
  run in three on a busy machine failed to start. Outgoing connections draw on the same range, which is the likely cause.
  It now picks below that range.
- **The oracle's time showed as the server's.** With 500 tips, messages had a p99 of 786 ms to delivery but 27 ms to
  acknowledgement: they were queued behind the oracle's full resolutions. Timing from the moment of sending would have
  hidden the server's own stalls as well. The actor now keeps a clock that advances only while it waits for the server.
- **Password hashing dominated set-up**: 40 s for 10,000 devices on the busy machine. Accounts that never log in again can
  now register without a password, and 10,000 of those took 1.2 s.
- **An audited device pays for every room that it is in**, on each response: the one device of `initial-sync.toml`, in 200
  rooms, made the simulator's cost 578 µs a delivery. We left it, since skipping silent rooms is the blind spot that the
  audit exists to close.
