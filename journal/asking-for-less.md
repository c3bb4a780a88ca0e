# Asking the groups for less

## The problem

With 80 planners the wait is mostly queueing, so it follows a plan's mean cost. At 200M pairs the p99 was 1.5 s on wide data and 3.2 s on flat. At 2B pairs it was 19 s on wide data, where the longest wait was 41 s and two plans were refused.
Its slowest hundredth scanned 1.25B pairs each, which was half of all scanning.

Unless a line says otherwise, figures are from real stores in one process, with 6 groups, score bands and the benchmark's standard mix. Most data also had 16M to 60M live pairs. The machine was shared, and one build's CPU varied by a quarter between runs, so trust the counts.

## The roofline

A wide plan scanned 2.9M pairs, looked up 1,800 lists in each group, and brought 0.83M pairs to the solver. A pass over a pair takes the solver 0.6 to 1.3 ns, in a loop by itself. Decoding, merging and greedy are about five passes, so their floor is 4 ms.
The solver took 29 ms, and no loop had over 9% of that. Noise, ceilings, ties and peeling bring columns to about 30 passes. On one real node the solver took 34 ms a plan and the shards 27, with the same profile.
So only fewer sketches and fewer passes can gain much.

Constants do not. Each of these moved a wide plan's pairs by 10% or less: a first sample of half the size, later ones of two thirds, a first list of 3`k`, fewer first rows, fewer contenders, and a tolerance of 2.2%.
Smaller samples took gentle data's worst quality from 99.1% to 97.8% and saved nothing, as more plans needed another sketch.

## Races

Every race among ordinary plans had 3 to 30 picks. Of 15 whose leads I traced, 14 had a challenger that led by 1.6% to 3.4%. Where I checked, the draft had 99% to 100% of exact greedy's reach, so peeling had simply beaten greedy.
A race's rounds count every large segment on all households, so they grow with the data while the rest of a plan hardly does.

| change | effect |
|---|---|
| A dear round is first asked of a 24th of the households, which rules most racers out | 496M to 209M pairs on 900M, and 105M to 21M on 200M. The answers were the same. |
| A challenger of up to 32 picks that had every like segment on its list gets a dear race only if it leads by 4.5% | Of 300 wide plans on 400M pairs, 1 was raced, against 5. That one led by 15%. |

The second change loosens the condition of the 95% for such plans. The sign was 1.5% because a probe finds only part of a family. With a lead of 4.5%, the answer misses the promise only if greedy is 10% ahead of the draft, so peeling must find 45% of greedy's lead where it had to find 28%.
Cheap races still run. To test the rule on small data I made every race count as dear, and every hard catalog and trap still passed.

**That rule was wrong.** A list can hold a whole family that peeling does not find. With families in five regions, a challenger led by 2.4% and the answer had 91.7% of greedy's reach, where a race gave 100%.
With every race counted as dear, 5 of the 314 plans that skipped one on such catalogs were under 95%. Ties had cost each of them over 30% of its reach, and under 1% in four ordinary raced plans.
So the race is now skipped only if ties cost under 5%, whatever the lists held.

## Screens

| change, by itself | data | effect |
|---|---|---|
| The first steps are not screened while their number times the last gain is under 1.5% of the reach | flat | 7.2M to 5.4M pairs, 4.7M to 3.1M of them sent, and 16 to 8 rounds at the p99. The worst quality went from 98.4% to 98.3%. With 0.8% it was 5.9M pairs, and with 2.5% 5.2M. Gentle data gains 1%. |
| A deep screen of short rows clears a draft, and a long list is preferred only if the picks' crowd is off the last one | wide | 2.9 to 2.7 rounds, 0.82M to 0.72M pairs sent, and 1,960 to 1,330 lists. |

Covered households have the longest rows, and the first steps cover most of them. Yet later picks cover nearly all of those again.

- **Weighting each step's hits by the share that only its pick holds** gained a third as much. The odds of a miss rose, and forced more screens.
- **I first took the last gain of a draft with spare slots for the worth of a slot.** That is 0, so no step was screened, and one flat plan fell to 97.4%.
- **I counted a clearing screen's estimate for 60%,** as bounds are. It was 1.7% where the truth was 1.5%, and that plan fell to 97.6%. It now counts in full.
- **More suspects for long rows** took gentle data from 5.2M pairs to 4.9M, and from 16 rounds to 11 at the p99. But one plan in 500 then stopped at 97.0%, with a doubt of 1.7%. So the doubt can be too low there by nearly half. It was not committed.
- **Dear suspects on half the sample** saved flat data 7% at 800M pairs. I blamed it for that plan, wrongly, and did not try it again.
- **Deep screens of long rows** seldom cleared a draft, and cost gentle data 17% more pairs.
- **Reading only as many large segments as the tolerance needs** raised the look-ups by 8%, since lists then won over screens more often.

## Narrow targets

The groups go through a column's households outside the target too. At 900M pairs that made a plan scan 5.2M pairs besides races.

| change | effect |
|---|---|
| The picks' crowd is read with the last sketch | 4.95M to 4.5M pairs, and 0.1 round. |
| More rows before dear contenders, a bounded sample for spare slots, and dear likes on a smaller sample | Together 5.2M to 4.95M pairs, and 38M to 31M at the p99. |
| Dear contenders are read on 70% of the sample | 2.50M to 2.42M pairs, at 200M. |
| Dear likes get a list of their own, and an ample sample grows less after a screen | Flat, 800M pairs: 12.2M to 11.4M, and 73M to 55M at the p99. |

## Rounds

The sign test against the largest segments rides with the count, if the sample shows that it will be needed. That took wide plans from 2.7 rounds to 2.5. [An earlier try](cheaper-sketches.md#what-lost) had sent it for too many plans.

A plan that read its whole target needed another round for its picks' sizes. The solver now takes its last steps back out of the standing sizes. A study has no stream, so the figures here still include that round, and the gain was not measured.

## The solver's own time

Noise is measured only on a draft that may be the last. Drafts and lists keep their sums, thinning sorts by radix, rows give columns only from three hits, and the survey has four sets of large segments.
Together these took a tenth to a fifth off the solver, in single runs: 31 to 26 ms on wide data, and 113 to 92 on flat. They were not measured apart.
Those figures include thinning on fewer slices, which `b6b99964` took out again. On a catalog of faint families it left 12 seeds of 60 under 95%, against 1.

Breaking a sample's ties by length before names saved about 1%, and was not kept. It changed the outcome of the test of a family that no sample shows. Of four seeds, one finds that family, with either order.

## On other data

These have another seed and no live pairs. Each shape was asked 450 standard questions and 50 with new targets. Quality is over all 500, and the rest over the 450.
They found the two poor plans above, and nothing else was tuned on them.

| data | rounds: mean, p99 | M pairs: mean, p99 | solver, ms | worst quality, % |
|---|---|---|---|---|
| wide | 2.6, 6 | 2.5, 12 | 34 | 98.3 |
| deep | 3.0, 8 | 2.4, 14 | 25 | 97.9 |
| flat | 3.4, 9 | 5.1, 27 | 66 | 97.9 |
| gentle | 3.5, 16 | 5.1, 46 | 78 | 98.1 |
| sparse, 60M pairs | 2.4, 5 | 1.4, 9 | 19 | 98.6 |
| small, 60M pairs | 2.2, 8 | 1.5, 19 | 19 | 99.0 |

**The gain on wide data did not carry over.** On the data that I tuned on, a plan went from 2.9M pairs to 2.4M. Here the planners ran in turn, three times each:

| wide | rounds | M pairs: mean, p99 | MB | lists | groups, ms | solver, ms |
|---|---|---|---|---|---|---|
| before | 2.7 | 2.55, 14.9 | 1.56 | 1,784 | 39, 46, 50 | 28, 34, 36 |
| after | 2.6 | 2.48, 11.9 | 1.73 | 2,186 | 48, 51, 51 | 34, 34, 33 |

Deep screens doubled the pairs that screens read, and spared only one second sketch in five. So only the dearest plans gained, and the goals of 1.5M pairs and 20 ms are missed. Nothing here was timed on a cluster, or at 2B pairs.

With `k` = 10,000, a wide plan takes 1.2 s of CPU and scans 40M pairs at the mean, and the dearest of 24 took 3.7 s. Those were not improved.
