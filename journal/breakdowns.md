# Breakdowns and saved plans

**Problem.** Saying what each of 30 picks adds took 60 counts, and a plan could not be counted again once one pick was retired.

## One question to the shards

`Question.Overlaps` reads the segments' lists once, and keeps two bytes for each household: its first segment and its depth. Where rows are cheaper it reads those.
The reply is at most 3,010 counts for each group, whatever the data's size. Two options lost on reading. Fetching the columns sends every sampled pair, and every pair for `exact`.
The race's `Shares` gives gains and lengths, but not what a segment alone holds, and has a million labels for 1,000 segments.

All figures count subsets of the reached households on the sample that counts the reach, so none deviates more than it does.

Medians of six, over HTTP, on 3 nodes that shared 9 busy cores, with 40M wide pairs. Each breakdown followed its plan, so its lists were cached.

| k | target | plan, ms | breakdown | exact breakdown |
|---|---|---|---|---|
| 10 | none | 52 | 8 | 9 |
| 300 | none | 56 | 11 | 17 |
| 300 | one large segment | 72 | 11 | 14 |
| 300 | two, less a third | 129 | 20 | 14 |
| 300 | any of three small ones | 64 | 11 | 11 |
| 1,000 | none | 89 | 13 | 21 |

## A count of a plan's own picks was too high

Checking sampled breakdowns against exact ones, one reach was 1.34% high, which is 4.3 standard deviations. I first took it for chance, since 300 other seeds gave a mean error of 0.
But it stayed when the sample grew, and only under the plan's own seed. A count sampled the start of the circle, which is where the plan had chosen its picks. Every earlier release did so.

The worst error of a count of the picks, on equal random segments, with and without a target:

| segments × size, k | the circle's start, 2 seeds | its other side, 2 seeds | 8 strata, 4 seeds |
|---|---|---|---|
| 6,000 × 1,200, 300 | +1.24% | −1.27% | +0.65% |
| 1,200 × 8,000, 300 | +1.58% | −0.97% | −0.35% |
| 20,000 × 400, 1,000 | **+2.07%** | **−2.09%** | +0.38% |

The other side, a change of one line that was not committed, is as wrong the other way: a segment's size is fixed, so its luck in one half is a lack in the other. Evenly spaced strata have about their share of any long arc.
They travel in one round, and cost a look-up of each list for each stratum.

## What else went wrong

- **Targets of several segments took two rounds** in 17 of 24 breakdowns, and now take one in all. A count guesses that the segments fill the target's smallest part, so its sample was too small. A breakdown now guesses as if
  they were independent, but at least a quarter of that, since segments that lie inside a small target would otherwise be counted almost whole. A sample that still falls short takes another round.
- **A large gain was off by 1.5% of the reach,** against a deviation of 0.2%. A gain that is estimated above its segment's size is cut, and the others shared the excess by size. With 999 small disjoint segments and a large one, most of it landed on the large one.
  They now share it by standard deviation.

## The question in a plan

It leaves out the pin and the timeout. With them, a pinned repeat would differ from the first answer, and a saved question would get 410 an hour later.

The page opens a saved plan as a plan that includes its picks and has no other candidate. That gives gains and a curve for up to 10,000 picks, where a breakdown stops at 1,000.
Opening took 0.14 s for 181 picks, 1.0 s for 1,000 and 3.1 s for 8,543.

The households in two plans are one count: the first plan's picks, in both targets and in any of the second's picks. Subtracting the union's reach would work only for equal targets.
