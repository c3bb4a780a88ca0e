# Some small inputs did not get exact greedy, or an exact reach

**Found by** an independent test of plans. The losses were under 0.5%, but the manual promises exactness.

| input | cause | fix |
|---|---|---|
| A small pool of over 200,000 segments | The sum of such a pool's sizes was never taken. | It is, until it passes 4M. The rows are read, cut to the pool. |
| A small target with a household over the cap | Capped households could "choose nothing". | They are read if the target is within the promised size. |
| A reach of 98,000 | The rate came from a guess, and 95,000 was precise enough. | An estimate that may be under 114,000 is counted exactly. |

Looking for the same mistake, which is to test a promise's condition by something else, found two more:

| input | cause | fix |
|---|---|---|
| A small pool after a large `include` | The included segments counted as the pool's pairs. | They do not. |
| A target of short rows among long ones | Its pairs were judged by the mean row of all households. | About 400 of its degrees are sampled. |

**Cost.** A plan in a target of under about 500,000 households takes one more small round. A small target's giant rows are read. A
small pool after a large `include` counts that exactly.

**Tests.** `ExactGreedyTest` and `ReportedReachTest.reachUnder114000IsExactWhateverTheGuess`.
