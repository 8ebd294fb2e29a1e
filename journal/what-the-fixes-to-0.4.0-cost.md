# What the fixes to 0.4.0 cost

Several fixes touch the path of a write or a delivery: the order of commands, a bridge's audience, erased names in live commits, and the judging of pushes. A fix once
caused a collapse that short runs hid, so they were timed together.

A sixth of Tern ran for three minutes at the peak, on 20 cores of a 32-core machine that did nothing else. Plain release builds of 0.4.0 and of `93946b7f` took turns, three times each.

| | 0.4.0 | With the fixes |
|---|---|---|
| Deliveries a second | 57,562 to 57,567 | 57,555 to 57,568 |
| p50, in ms | 23, 22, 22 | 23, 22, 22 |
| p99, in ms | 60, 54, 57 | 72, 59, 53 |
| Busy cores | 4.35, 4.08, 4.14 | 4.25, 4.15, 4.16 |

Every run kept every promise. The medians of the fixes lie within 0.4.0's range, and one p99 above it. The fixes that came after that commit were not timed, nor were
delayed events, a bridge with aliases or a move from Synapse by themselves.
