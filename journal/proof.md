# A floor for every plan, and a proof on request

## The problem

A plan's 95% was tested for some plans and shown for others, and the answer did not say which. The prototype of the challenge had a bound and a race, but neither was a proof:

- Its bound came from greedy's steps on the shortlist, so it held only if the screens had missed nothing.
- Its race took its racers from sampled rows whenever sizes could not name them. It gave up past a million racers, kept counts in `int`s, and held every group's reply at once.

All figures are from one process with 6 groups and 200M pairs, on the benchmark's first 100 questions, unless they say otherwise. CPU is that of the plan's thread, shards included.
The machine was shared, so times differ by a fifth between runs. Rounds and pairs are exact.

## The floor

| ceiling | wide: proved, floor at the 10th percentile, median | deep |
|---|---|---|
| sizes, the size table's bound on the target, and exact greedy's reach | 30, 0.17, 0.61 | 59, 0.26, 0.83 |
| with the sampled target, the held columns, and exact greedy's steps | 31, 0.47, 0.82 | 60, 0.70, 0.93 |

The second row adds no round, and its CPU is lost in the noise: 120 against 126 ms on wide data, and 119 against 90 on deep. The lowest floors are 0.02 and 0.15.
They belong to a few picks in a target that holds little of any large segment, such as households with short rows. There only rows say anything of the unlisted segments, and those are a screen's.

In a later run on the benchmark's wide data, where plans have about 99% of greedy's reach, 64% were proved and the mean floor was 0.86.

**Why the columns give a sound bound.** The shortlist depends on the sample, so "the best plan's listed picks" is no fixed set, and Chernoff's bound does not apply to it. Its picks among the `n`
largest candidates are a fixed set. So the bound is taken only for a list that holds such a prefix, which the pilot's does and usually the first plan's. Eight lengths of prefix and 160 thresholds make 1,440 events with the target's count, hence 6.7 deviations.
The steps that it subtracts may depend on the sample freely, as that inequality holds for any set.

**What it costs.** The margins on both sides come to about 5%, so a sampled ceiling nearly never proves a plan. The screened bound passes more, and is kept for deciding whether to challenge. It feeds no claim.

Not tried: prices on households would be tighter, but take dozens of passes over the columns in every ordinary plan.

## The race

| wide, with `prove` | questions | mean CPU | most CPU | mean rounds | most rounds | mean pairs | mean reply bytes |
|---|---|---|---|---|---|---|---|
| the prototype, with no allowance | 100 | 930 ms | 14.4 s | 12.1 | 67 | 80M | 15.0 MB |
| as chosen | 100 | 609 ms | 6.0 s | 10.8 | 45 | 48M | 4.1 MB |
| as chosen, but keeping only a draft's prefix | 100 | 602 ms | 4.1 s | 11.0 | 46 | 48M | 4.1 MB |
| the prototype | 50 | 821 ms | 12.2 s | 10.9 | 67 | 77M | 13.3 MB |
| every contender in every heat | 50 | 632 ms | 3.7 s | 9.5 | 26 | 59M | 4.7 MB |
| every contender once the small heats have cost as much | 50 | 576 ms | 3.0 s | 9.7 | 27 | 46M | 3.7 MB |
| only those near the draft, as chosen | 50 | 594 ms | 3.1 s | 9.8 | 27 | 45M | 3.5 MB |

On deep data a proof takes 571 ms, 9.3 rounds and 32M pairs, and at most 4.8 s. On its first 50 questions the last three designs read 37M, 26M and 26M pairs.

- **Lazy heats** save a quarter of the pairs. I expected old bounds to keep the race from ending, and built the periodic full heat against that. It gained nothing, and was removed.
- **Settling every step that leads its overlaps** gains nothing on the benchmark's data, where the drafts are mostly right. It halves the rounds where picks lie in many separate places: 15 against 29 for 2,000 picks in 300 towns.
- **Scouts.** A guess knows overlaps only near the last draft, so elsewhere it drafted one region's like segments in a row, and a round settled about 5 steps. With 150 regions of 120 like segments and `k` = 300,
  ordinary races ran out of rounds, and plans got 86% to 94% of greedy. Each draft now also has the plan's picks that may still be next. Three regional catalogs that were cut at 40 rounds take 9, 13 and 19, with under half the pairs.
  Ten proofs on other catalogs took 4% more rounds in all, and at worst 57 for 47.
  To draft each of the plan's picks only once mended less: the first still took 40 rounds, and got 97.7%.
- **An exact census** replaces the sampled field. It is the dear part of the worst deep plans: each of eight pages reads the target's rows again, 200M pairs in all. A sampled census would need a union bound over 40M segments,
  so it would save only where gains are over some hundreds, and there sizes mostly do. Noting a million sizes for a proof would spare most censuses, and was not tried.
- **Ties by name.** At first a heat took every contender with the horizon's gain. With 200,000 tied, that left room for a draft of four steps. Cutting by name too took the first case below from 387 rounds and 45 s to 71 and 11 s.
- **The picks so far** are cut into stretches of falling powers of two, each cached as a clause, so a round reads only the newest picks' lists. It was not measured alone.

With 40M segments of three households each, `k` = 10,000 and no plan to end the race early:

| target | rounds | time | most memory reserved |
|---|---|---|---|
| 3% | 71 | 11 s | 89 MiB |
| 10% | 71 | 14 s | 89 MiB |
| everyone, so that all 40M tie | 69 | 41 s | 89 MiB |

With `k` = 10,000 on wide data, 12 of 14 questions needed no race, and the others took 8 and 26 s in all. The worst hard catalog is 2,400 unrelated segments with `k` = 300: 115 rounds, 1.3B pairs and 5 s.
All 73 plans on the hard catalogs were proved, the worst at 95.2% of greedy, and the catalogs that beat the prototype's challenge got 100%.

## Beside other plans

Shares travel as sums, as sizes do. So hubs add them up, and a gateway holds six replies however many groups there are. A proof's calls say that they are background work. A shard node runs those on one thread of their own,
and the caller does not count them slow for 10 s. Large targets are asked a part of the circle at a time, which keeps each call short and each sum within an `int`.

Six nodes shared four cores, with 50M wide pairs. Three planners asked small plans for 20 s, beside four who asked for 1,000 picks. The runs alternated, after one to warm up:

| the four | small plans' median wait, ms | p99 | hedges |
|---|---|---|---|
| absent | 115, 62, 55 | 254, 121, 99 | 3, 0, 1 |
| asking without `prove` | 205, 141, 138 | 413, 322, 279 | 8, 0, 3 |
| asking with `prove` | 166, 141, 136 | 352, 251, 343 | 4, 0, 0 |

So proofs cost the others no more than the same questions without them, though each took five times as long. No small plan was refused, and every proof that was answered was proved. The wait still doubles, as all nodes share the cores.
With the races on the ordinary threads, one warm run of six provers had 13 hedges against 1, and a median of 201 ms against 155. The same runs with no provers gave 129 and 72 ms, so on this machine the separate thread showed no gain in waits.

When a caller hung up, the cluster's CPU was back at its idle level within a second. A timeout of 1,920 ms gave 503 after 1,924. A pinned proof had the same picks and floor at both gateways.

## Racing a beaten plan

A plan that lost its challenge was raced within 600M pairs and 40 rounds, and otherwise returned as it was. [With 239M pairs](bugs/many-regions-outlast-the-guard.md) that gave 80.7% of greedy, and at production size few races would have started.
Now it is raced until it is proved. That catalog gets 100%, in 12 heats, 1.3B pairs and 15 s of one busy core. With scaled-down budgets, `ProofTest` goes from 86.6% to a proved plan.

| design | outcome |
|---|---|
| No allowance, every round in the background, and always to greedy's end | Built first, and not committed. A race takes little of the solver's time, so by the scheduler's rules it would keep a plan's place and samples until its timeout, and become the oldest plan, which owns the headroom. It also raced plans that sizes had already proved. |
| Every beaten plan goes to the proofs' queue | Not built. A race of three rounds could wait behind two proofs of ten minutes. |
| The allowance chooses the lane | In use. A race of up to 600M pairs and 60 rounds runs as before. A longer one goes on in the proofs' queue, asks for only 95%, and holds no sample, as it starts after the planner has returned. |

The switch counts estimated pairs and rounds, never time, because the share that is asked for can change the picks. A thousand regions with `k` = 2,000 take 34 heats, and 251M pairs in all.

On seven real nodes, with the switch lowered to one round, 12 such plans at once all moved to the proofs' queue and gave the same picks as `prove` did. One with too short a timeout got 503.

**How often ordinary plans race.** These are 300 standard questions for each shape, on 200M pairs in 20 groups, before the challenge was changed to see many small regions.

| data | raced | pairs that such a plan reads | heats |
|---|---|---|---|
| flat, gentle and small, without bands | none | | |
| flat, gentle and deep, with bands | none | | |
| small, with bands | 2 | 135M to 137M | 3 |
| wide, with bands | 3 | 17M to 131M | 2 or 3 |
| sparse, with bands | 2 | 238M to 261M | 3 |

Six of the seven ask for ten picks from the whole catalog, with no target. All seven challengers already had 99.9% to 106% of greedy's reach, so the race only confirmed them.

### Samples first

Those races read about as many pairs as there are. But their picks are large, and mostly lead by a few percent. So a long race is first run on samples, each four times the last.
A step is settled if its pick leads every other segment by eight deviations. Greedy then reaches at most what the settled steps cover, plus the largest gains that are left.

To see what sample is enough, all 200M pairs were treated as a sample of larger data, with the same margins:

| ten picks, no target | smallest lead | steps settled | the plan over the bound |
|---|---|---|---|
| small | 3.7% | 6 | 0.98, so proved |
| wide | 4.5% | 6 | 0.98, so proved |
| sparse | 0.27% | 1 | 0.82 |

So the first two stop growing at about the cost that they have here. By calculation the third stops at a sample of 2.4B pairs. No run was that large.
Exact ties, as between one model's deciles, are never settled on a sample, and those races still grow with the data.

Samples that fail cost little: 100 proofs on wide data with bands read 46.7M pairs each, against 45.5M without them, and 323M against 304M at the p99.

Not tried: following both sides of a near tie on the sample, which would settle the sparse case early. A sample cannot settle disjoint picks together as a heat does, since it cannot show that two segments share no household.
