# Figures of 0.6.0

These are all the runs behind [the manual's figures](../docs/performance.md) for one machine. It was a 32-core AMD EPYC that ran nothing else.

| Three minutes of the lived-in peak on `4f2d7c94`, and then a zone is | Peak: cores; p99, ms | Slowest delivery; write, s | p99 away; on return, ms |
|---|---|---|---|
| Killed | 2.78; 52 | 1.09; 0.61 | 67; 62 |
| Paused | 2.78; 48 | 1.78; 1.63 | 61; **401** |
| Cut off | 2.93; 49 | 1.87; 1.66 | 60; **279** |

| Single runs of `5db284ca` | Deliveries/s | p50; p99, ms | Slowest write, s | Cores | Prompt broke |
|---|---|---|---|---|---|
| Lived in, the peak for 60 s | 26,715 | 21; 47 | 0.07 | 2.62 | 0 |
| Then three times that for 180 s | 84,441 | 49; 96 | 0.17 | 5.86 | 0 |
| Twelve times the peak for 60 s | 102,072 | 57,410; 146,801 | 176 | 9.02 | 0 |
| A sixth of young Tern | 56,205 | 21; 82 in the slowest group | 0.11 | 3.67 | 0 |
| The same with spells, seed 2 | 57,409 | 46; 295 | 1.67 | 4.10 | 0 |
| Seed 3 | 57,426 | 40; 185 | 1.19 | 4.28 | 0 |
| Seed 1, 80% busy | 56,683 | 113; 4,686 | 35 | 3.98 | **443** |
