# Trimming the solver

With fewer challenges, the solver takes 21 to 31 ms a plan, and its profile is flat. The floor, from counted work and measured unit costs, is about 7 ms.
These changes were timed on a prototype, by replaying the recorded replies of 200 plans at 100M pairs, old and new in turns. None changes a request or a pick.

| saved alone, ms of thread CPU, ±0.2 | wide | gentle |
|---|---|---|
| no branches in regrowth and in the dual bound's first prices | 0.2 | 2.0 |
| leaders found by counting bits, and not by binary search | 0.3 | 1.4 |
| two or four packed values to a load | 0.5 | 1.1 |
| a probe's places from a bitmap, and not from a sort | 0 | 0.6 |
| a cache of the names that a plan compares | 0.1 | 0.5 |
| all together | 20.5 to 19.1 | 30.8 to 25.5 |

The Vector API saved 0.1 to 0.4 ms more in unpacking, and at most 0.2 in greedy and the dual bound. Copying greedy's columns lazily, two bits a segment for turning rows, and four cursors a bucket saved nothing.
Greedy tests a pair only 1.6 times, so bitmap columns should cost about what they save, and were not built.

Next would be keeping popular pools' leaders between plans, breaking ties by a stored rank, and decoding straight into merged columns. Each is estimated at 1 to 2 ms.
