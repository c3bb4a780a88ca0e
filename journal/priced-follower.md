# Following the yardstick

**Problem.** A plan with a budget got 73% to 94% of its yardstick where [only prices start greedy on a family](bugs/loose-budgets-skipped-the-guard.md). Among rivals of over 3.6M pairs, its only guard was an ordinary plan, which ignores prices.

## Choice

A contested plan now follows the yardstick's eleven runs, as [a plain plan follows greedy](one-follower.md). Both use the same `Sums` at the groups, the same `Allowance` of counted work and the same gate. No question to the shards is new.
The loop is not shared. A score can rise, a rival's cost needs the households that are covered already, and one sprint must serve all the runs.

The ordinary plan among the rivals is left only for plans that cannot be followed to the end.

## What each change gains

The catalogs hide 6 to 60 disjoint parts among look-alikes that lead by one household, with five patterns of price, both billings, targets and included segments. Their bounds are scaled down. Each row adds to the last.

| change | plans under 95% |
|---|---|
| before | 17 of 180, and the worst had 75% |
| follow every run, with each run's own bar for its rivals | 1 of 180, at 94.96% |
| ask for 97% where the ordinary plan may replace the draft from 2% behind | 0 of 180 |
| the same, with a giant that no plan can afford in each catalog | 41 of 120, and the worst had 71% |
| let such giants bar the bisection, as they do the yardstick's | 0 of 120 |

Two more changes decide whether a plan is contested at all:

- **A pick that sends the next slot elsewhere** counts as a stake, though no picks overlap. That mended two plans among 1,020 on `TieCatalog`, which had 92.9% and 94.2%. It made two more ordinary plans in 100 contested.
  At first the rival had to share four times what chance gives, as without prices. A later catalog of two regions then got 90.0%, so that test is gone. Counting near copies too did not mend it, and was dropped.
- **What a draft lacks of its ceiling** is added to the stake. A plan with 2.9% of the one and 2.2% of the other had 94.0%. It made one more in 100 contested.

On new seeds, plans under 95% fell from 20 of 180 to none, and from 17 of 120 with giants to none. On `TieCatalog` they fell from 2 of 360 to the one with two regions. After its fix, none of 600 more was.

## The cost

These are 100 questions of the priced mix on 60M wide pairs with bands, seed 77, in one process. Cells are the mean and the most. The machine was saturated, so only the counts repeat.

| | rounds | M pairs | CPU s |
|---|---|---|---|
| before | 5.9; 22 | 3.8; 49 | 0.82; 11 |
| every run in full at each leg, and sums for all rivals. A gate kept out eight plans. | 6.7; 37 | 10.4; 223 | 0.96; 13 |
| no such gate; sums only for unlisted rivals over the run's bar; a sprint is used again | 6.8; 38 | 8.3; 125 | 1.4 to 1.5; 25 |
| a run stops at its first step that is not sure | 6.8; 42 | 8.1; 116 | 1.16; 18 |
| no following of runs that spend their money with half the slots spare | 6.1; 36 | 6.1; 89 | 0.98; 15 |
| with the giants and the wider stake | 6.2; 36 | 6.0; 89 | 1.11; 20 |
| with rivals that share no more than chance gives | 6.4; 36 | 7.1; 89 | 1.08; 16 |

Before the last row, 60 questions on 40M pairs of `crowd` went from 5.7 rounds and 7.0M pairs to 6.3 and 10.7M. On 30M pairs of `like` they went from 4.9 and 1.0M to 5.1 and 1.2M.

So **priced plans got dearer, and are further from twice a plain plan's CPU.** Two thirds of the follower's time goes to walking rows for its runs. The dearest plan has 1,000 picks and a budget that bars nothing, so that ten runs are nearly the same.
Those were kept apart at first, as a lead of one household may part them.

Reaches moved by up to 1.3%, but for one plan that lost 2.8%. The ordinary plan's challenge had beaten the yardstick there, and it now has exactly the yardstick's reach.

## Large picks follow fewer runs

On a cluster with 200M wide pairs, seed 4101, three of the first 57 questions took 7 to 15 s, against 0.4 to 3 s without following. One took 24 s beside three other planners.
Their picks had millions of pairs. Ten runs, six of them within 10% of one worth, each walked 10M pairs in every leg. Two of the plans used up the allowance, and were then guarded as before as well.

So where the picks have over 600,000 pairs, a run is not followed if its worth is within 1.25 times of one that is. Those two plans now follow four runs to their ends.
A family that starts only in so narrow a range of worths can be missed there. A smaller allowance was not tried, since a plan that gives up loses all its runs.

Six busy cores ran three shard nodes of 0.8.0 with five groups, and a gateway of each build. Each question was asked once of each. The last row also has [the bar for the lowest worth](bugs/priced-lists-lacked-the-lowest-worth.md).

| | with included segments | from a list | on top of others |
|---|---|---|---|
| no following | 0.4 s, 9 rounds | 3.0 and 4.5 s, 11 | 0.5 s, 17 |
| every run | 12.3 s, 39 | 14.7 s, 52 | 6.9 s, 26 |
| runs 1.25 times apart | 8.0 s, 35 | 6.1 s, 25 | under 6 s |

Over 316 questions, 16 of them with 1,000 picks and a budget that bars nothing, following raised the mean wait from 0.56 to 0.86 s and the longest from 8.8 to 9.3 s. None was refused.
Each leg still replays its runs from their first picks, which is the next thing to save.

**The ceiling's gap has no test.** Without it, none of 2,280 plans on `TieCatalog` with scaled-down bounds was under 95%.

## Wrong guesses

- **That the bisection on a list is the yardstick's.** A segment that can never fit is on no list, and still bars runs. The first follower failed on such a catalog that the ordinary plan had solved.
- **That the plain follower's allowance would take as long here.** A unit of a priced run's work takes about 20 ns on short rows, so all of it takes 10 s.
- **That the draft's own bars name the rivals.** A small, cheap segment is no rival at the draft's worth, and can start a family at a lower one.

## Where following ends

It needs the picks' whole columns to hold under 1.7M to 5.3M pairs, by the target's size, at most 400,000 rivals after their count, and under 120M pairs for that count and one plan's sums. It gives up after 40 legs or 480M pairs of work, which include greedy's.
Past those, the plan is guarded as before. `BudgetTest.planFindsAFamilyThatStartsCheaplyAmongRivalsTooDearToFollow` is expected to fail there.

A run is the yardstick's only nearly: a leg's first step needs no lead, and a giant's overlap with the picks is left out. So following does not make a plan `proved`.
