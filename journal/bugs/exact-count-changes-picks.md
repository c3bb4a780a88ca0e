# Counting a plan exactly changed its picks

**Found by** an independent test of the page. Count exactly turned 47 picks into 300 others, of which 233 added nothing.

**Cause.** With `exact` and `compare`, the `k` largest candidates replaced the plan if they led by one household. A short plan is
chosen on a sample, and may miss a few households that the largest have.

**Fix.** The replacement is gone, so both options only count. It had kept an exact comparison from showing the largest ahead, and
`Baseline` does that for every plan:

- A full plan must lead by five standard deviations, where two or three were enough.
- A short plan takes those of the largest that add anyone, by an exact count of the households that it leaves. That count is left
  out when the picks hold over 32M pairs. Such a plan can be behind by the 0.5% that any short plan may leave.

**Weighed and left.** Counting every short plan exactly would read billions of pairs at full scale, for under 0.5%.

**Cost.** One more round for most short plans. With all the fixes to the planner, the benchmark on 30M wide pairs took 79 core-ms a
plan against 70, in one run each on a busy machine. A close call goes to the largest a little more often, which can lose 0.4%.

**Tests.** `BaselineTest.shortPlanIsTheSameWithExactAndCompare`. `ScaledBoundsTest` asks each question in all three ways.
