# Playing on many machines, cheaply

Each large run was scripted by hand, spent five minutes making its world, and was limited by its simulators.

## Playing again

| Option | Verdict |
|---|---|
| Go on with the live world | On paper. Every check would have to allow for earlier runs' messages, typing, markers and rooms, and each run adds gigabytes |
| **Stop the nodes once the world is made, and play on a copy** | Built. No check changed, and runs are alike. Caches start cold |

Forked rooms are made for each play, since the remote servers' keys and graphs live in the simulator.

## Where set-up goes

At a fiftieth of Tern the world took 8 s. The stores used 32 s of CPU for it, the workers 7 and the simulators 2.4. So the
stores' commits bound it, and the simulator has nothing to gain there.

The room of 80,000 was another matter: its 70,000 remote joins went in 1,400 transactions, one after another, and mostly waited.
Sent as seven branches that the server fetches, that room is ready in 37 s where it took 113 (one run each, on a busy machine).

## Clocks

Machines were up to 79 ms apart and drifted by 33 parts in a million. Setting their clocks needs root. An offset that is
corrected both ways makes time go back, and the checks compare times. So a slice's clock runs 200 parts in a million slow and is
only put forward, to the first slice's answer plus half the shortest round trip. A delayed answer is then simply too early to matter.

## The cost of a simulated poll

We expected gzip and JSON to lead the profile. Small responses are not compressed, and the profile was flat: half kernel, and the
rest cache misses spread over `hyper`'s channels, header maps and buffers. A connection is now a socket and `httparse`, with no
buffer while parked. With it went a map for each response's rooms and some strings, which we did not time apart.

| µs of CPU a delivery, 12,000 devices, alternately on a busy machine | | | |
|---|---|---|---|
| Before | 62.0 | 57.9 | 42.6 |
| After | 52.9 | 41.7 | 31.8 |

What is left is 56% kernel, with `sendto` alone at 30%, and no function of ours is above 1.2%. One thread instead of two gave 31.9 and
37.5, which is within the noise. Reading sockets only every millisecond would save wake-ups, but would count against the server.

## Departures

An audited device's state is compared with an oracle, which no slice can keep for a room that several slices change. So a room's
one guest is changed by one slice, and its membership is judged like a receipt. Guests do not poll, and `device_lists.left` is
computed by the server but not checked.
