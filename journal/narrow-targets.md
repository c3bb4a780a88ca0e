# Narrow targets on a large store

## The problem

Earlier tuning used 200M pairs, where a target of 3% is nearly all sampled and cheap. With 400M wide pairs in each group, a trace of every round showed something else. Targets of 3% and 0.3%,
lists of places and the newcomers are under a third of the questions. They scanned 14M to 30M pairs a plan to return 3 to 5 MB, which was three quarters of all scanning. The ten longest waits were nearly all theirs.

- A target's columns come from its rows, and every page of columns scanned all those rows again.
- The rows did not fit the cache, so the screen and the comparison decoded them again too.
- Each round ran on one thread of each group, for up to 0.7 s, while the solver waited.

## Measurements

17 nodes on 16 cores held 800M wide pairs in two groups, and took 500,000 changes a second. Twelve planners asked the standard mix, without standing sketches. Each row is one run of 15 s after 30 s of warm-up. No question
was asked twice, but all but one in twenty had a target that others share. **None of these changes was timed by itself with every target new.** Other work ran on the machine's other cores, and equal settings differed by about 8%. The last column is the longest run of a plan of 1,000 picks.

| | shards' core-ms a plan | plans/s | longest run, s |
|---|---|---|---|
| before | 195 | 33 | 2.7 |
| caches three times as large, of which a request may fill a third; a target keeps its replica across snapshots | 158 | 34 | 2.5 |
| the same with an eighth, and reading ahead on four threads | 149 | 40 | 1.6 |
| and pages twice as large for a target, with guesses corrected by the pilot | 160 | 38 | 1.9 |
| **and room for a whole page of rivals** | **149** | **44** | **1.7** |
| that, less the larger caches | 188 | 36 | 1.9 |
| that, less the lasting replica | 187 | 34 | 2.0 |
| that, less both | 206 | 34 | 1.7 |

- **Reading ahead** takes two fifths off the longest runs. Its cost in CPU is within the noise.
- **The caches and the lasting replica** gain a tenth each, and a quarter together, since each replica then holds a third of the targets. That gain needs targets that are asked again.
- **The pages** cut the pairs scanned for a plan's first full read from 3.2M to 2.2M. Their gain in CPU is within the noise. They also replace a special case that dropped guesses in the middle of a read.

The larger caches are only for nodes with four cores or more. On a one-core machine that holds more than its memory, the page cache is worth more.

The losing rows were switches in a scratch copy, and were never committed.

## What is left

A row of 67 segments costs about 1.7 µs to read from the runs, and a plan of 1,000 picks needs 130,000 covered households. That is 0.2 s before any check. The rest of the profile is flat: decoding blocks takes a quarter, and no other loop over 6%.
A screen finds the uncovered households by reading every pick's list again, or the target's rows. The solver knows them already, but sending them would cost 12 bytes each. That was not built.

## Wrong guesses

- Lower guesses alone made things worse. Rivals lie inside the target, so their pages overflowed and were asked for twice.
- I expected reading ahead to cost throughput. The plans were waiting for rounds, not for cores.
