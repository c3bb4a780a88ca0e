# Two shapes that the benchmark lacked

**Problem.** Data from another generator took plans 18M to 24M pairs and up to 100 rounds, and showed [a wrong answer](bugs/lucky-picks-rule-out-larger-segments.md). The benchmark's `small`, `deep` and `gentle` did neither.
Their segments follow tastes and places, and come in eights that share half of their households, so a sample soon tells the best apart.

**Choice.** `like` and `crowd` are layers as before, so they keep every order, the live batches and the questions. But each layer draws on households at random, and holds only 5% of them, since its segments are disjoint.
A family is dealt out to six unrelated segments in turn, and two more are near-copies. Dealing by random bits would have given sizes a deviation of 10%, at which the wrong answer cannot show.

## What the planner does on them

One process with 6 groups, 200M pairs with bands, seed 11, no live pairs, and the first 100 standard questions, each against exact greedy. This is solver 9.

| shape | M pairs: mean, median, most | rounds: mean, median, most | worst quality |
|---|---|---|---|
| `like` | 6.7, 1.4, 95 | 3.0, 2, 19 | 98.7% |
| `crowd` | 11.2, 0.9, 262 | 6.1, 3, 122 | 96.5% |
| `crowd` with a slope of 0.015 for 0.03, without one refused plan | 9.6, 0.9, 160 | 4.9, 3, 26 | 97.0% |

The means are under the other generator's, probably as many standard questions have a small pool or target, or may pick a giant. The dearest have 100 picks or more in a large target, or 1,000 among a few providers.

## A refused plan

The refused plan had 1,000 picks among four providers, and covered nearly everyone. Its list of 192,000 columns was cut at 43% of the households, where the draft had spare slots and overstated its reach.
With a last gain of 0 every column is a contender, so `Drafter.deeper` put them all back, and the next sample was cut at the same place. After 40 sketches the plan got 413. [Such a plan now follows greedy](one-follower.md).
