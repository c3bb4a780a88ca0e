# The tail of crowded and priced plans

**Problem.** On `crowd` with 200M pairs, the slowest plans took 15 to 21 rounds and up to 177M pairs. Priced plans on `crowd` took up to 30 rounds and 424M pairs.
Each round was put down to the code that asked for it. All figures are from one process with 4 groups, with bands, and from single runs on a busy machine. So only the counts repeat.

## Plain plans

Ten of the twelve slowest of 200 plans were of three themes. They read up to three screens, were challenged, and then followed greedy anyway. `Handover` priced following at 127M to 147M pairs, just over its limit, while `FollowerGate` admitted the same plans by their pool's size.
Now `Handover` asks the gate. The first sprint also grows with what a leg's sums cost, which saved one leg of four in two of them.

| `crowd`, seed 4711, 200 standard questions | rounds: mean; p99; most | M pairs: mean; p99 | worst quality |
|---|---|---|---|
| before those two | 4.11; 19; 21 | 12.8; 177 | not measured |
| after | 3.58; 10; 19 | 9.4; 93 | 99.0% |

The changes were made on those same questions. Three smaller ones spare rounds that brought nothing, and were not measured apart:

- **A ceiling from rows was needlessly loose** once spare slots were being filled. The first such pick adds exactly the most, and a whole sample hides no single household. Plans that reach nearly everyone were challenged and followed for up to nine rounds. In `WorkTest`, new targets on `crowd` now take 7 rounds at the p99 for 15, and 1.1M pairs for 2.6M.
- **A cutoff of three households fell by one at a time,** with two rounds for each.
- **A page that could not fit was still fetched,** and thrown away.

## Priced plans

| `crowd`, 120M pairs, 60 priced questions | rounds: mean; most | M pairs: mean; most | CPU ms: mean; most |
|---|---|---|---|
| before | 6.3; 30 | 18.8; 424 | 1,312; 11,230 |
| one ladder for each sum of money, cheaper ties, and 3M rivals in a count | 6.2; 25 | 17.3; 386 | 1,047; 9,217 |
| no page that cannot fit, and counts from sizes or from the last count | 5.9; 20 | 11.9; 218 | 887; 6,013 |

The first two rows ran under the profiler, and have the same answers. The third changed one reach, by one household.

## Still open

- **A priced plan takes over three times a plain one's CPU,** where the aim is twice: 285 ms against 78 on `wide`, and 887 against about 270 on `crowd`. It still has its own screens, and no follower.
  On `wide`, 36% is greedy's runs, and `amongTooMany` with its searches takes 18%.
- **Two plans in 200 on `crowd` still take 18 or 19 rounds.** They are too dear to follow, and 11 of their rounds are one screen's small pages. Larger pages were not tried, since [small ones cut refusals](bugs/like-segments-outlast-the-30-seconds.md).
