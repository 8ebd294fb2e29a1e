# What the fixes to 0.5.0 cost

Some of the fixes lie on the path of every delivery, such as `unsigned.age` and `unsigned.membership`. So they were timed together, before any work on speed.

A twelfth of lived-in Tern ran for three minutes at the peak, on ten cores of a 32-core machine that did nothing else. Plain release builds of 0.5.0 and of `b34cb4f8` took turns, three times each.

| | 0.5.0 | With the fixes |
|---|---|---|
| p50, in ms | 21 to 22 | 20 to 23 |
| p99, in ms | 51, 51, 49 | 48, 55, 47 |
| Busy cores | 4.41, 4.56, 4.48 | 4.34, 4.76, 4.31 |

Every run kept every promise, at about 28,700 deliveries a second. The builds differ by less than the runs of one build do. Of 0.5.0's cores the workers took 2.53 to 2.63, the stores 1.54 to 1.58, the relays 0.18 and the log 0.17.
The later fixes of that batch were not timed, and no zone was lost in these runs.
