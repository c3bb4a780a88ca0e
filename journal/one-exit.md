# One exit for every plan

**Problem.** A plan was checked only if some threshold suspected it, and each round of tests found [a gap between two](bugs/plans-fall-between-two-thresholds.md). To prove every plan that the dual bound did not clear mended all of them. It also cut deep data's plans to a seventh, and broke the 30 s on the dearest data.

## Choice

`Exit` lets a plan leave in three ways: bounded, followed, or searched if following would pass its `Allowance`. Signs only add work: the held list is peeled first, and a plan that is seen to be beaten is still followed at any cost.

| part | what it gains |
|---|---|
| **The bound uses the plan's slack.** It may reach the counted reach over 0.95, less two deviations and what the screens may have missed. Greedy's picks owe nothing to the sample, so only chance understates them. | Of 200 plans on `deep`, 14 had room at 1.5%, and 6 are left. On `crowd`, 19 and 11. |
| **It follows only until 95% is shown,** with a follower and no race. It goes on to greedy's end if that is cheap and a sprint has beaten the plan. | A followed plan on `deep` scans 20M to 50M pairs. |
| **A sprint is charged 5 a pair,** which is what it measured, and shrinks if its steps are few. | A family in 85M pairs is followed in 2 s of CPU, and not 8. |
| **The survey notes 100,000 sizes.** A pass through the whole pool is charged 150 a candidate. | A tail of tiny segments costs nothing, unless over 100,000 candidates contend. |
| **The search has a screen with 400 hits,** or as many as 6M pairs buy. | With no following, counties in 85M pairs get 99.3% at worst. With 100 hits they got 95.0%, and 92.3% before. |

`FollowerGate` is gone, with its eight constants, and so are the standings of tied plans and the limit of 12 regions.

## What it mends

One process, 4 groups, and a tail of 150,000 or 250,000 tiny segments. Work is in the allowance's pairs, of 480M.

| catalog | pairs | worst quality before | after | work |
|---|---|---|---|---|
| halves in ten regions | 80M | 80.0% | 100% | |
| 100 counties | 85M | 92.3% | 97.8% | |
| 1,250 counties | 90M | not run | 95.8% | 150M |
| a family among 10,000, with includes | 85M | 92.7% | 100% | 220M |
| the same among 190,000 | 96M | not run | 100% | 190M |

On 214 new `AdNetwork` catalogs of 1M and 12M pairs, 3,424 questions were asked with and without following. The worst had 95.7%, and was proved. All others had 97%.

## Cost

One process, 200M pairs and a tenth more of live ones, standard questions. Cells give a plan's mean CPU in ms and its mean millions of pairs. Each is one run on an overloaded machine, so trust the pairs.

| data | 0.9.0 | now |
|---|---|---|
| `wide` | 51; 4.4 | 68; 5.1 |
| `like` | 34; 3.4 | 56; 3.9 |
| `flat` | 98; 5.2 | 144; 7.6 |
| `deep`, with 160M live pairs | 55; 3.3 | 63; 4.7 |
| `crowd` | 62; 3.3 | 59; 3.8 |
| 1.2M segments with topics and copies, 3,100 to a household | 153; 7.1 | 217; 15.6 |

The first three have counts on the whole circle too. The last three are from before a screen's worst case was weighed, which took `flat` from 6.0M pairs to 7.6M, and changed `wide`, `like` and `crowd` by under 2%. `crowd` is also from before the survey noted more sizes.

On 24 nodes and 32 cores, with 200M pairs, 80 planners and 2M changes a second, no plan was refused. Each is one run on a somewhat busy host, from before a screen's worst case was weighed. Cells give the plans a second and the p99.

| data | 0.9.0 | now | longest wait |
|---|---|---|---|
| `deep` | 118; 1.2 s | 83; 1.8 s | 2.5 s |
| `crowd` | 51; 4.2 s | 27; 8.0 s | 10.5 s |
| `flat` | about 60; 3.1 s | 40; 4.5 s | 5.9 s |

So the aim of losing under a third of the plans is met on `deep`, about met on `flat`, and **missed on `crowd`,** which loses 47%. Its tail is the plans with no giants or with includes. The runs have counts on the whole circle too. Data three times as dear as `crowd` was not run, and three times its waits would be close to the 30 s.

`WorkTest`'s budgets changed by these factors from 0.9.0's, together with counts on the whole circle. The other rows moved by under 5%.

| data and mix | mean rounds | p99 rounds | mean pairs | p99 pairs | mean bytes | p99 bytes |
|---|---|---|---|---|---|---|
| wide/standard | 0.91 | 0.50 | 0.58 | 0.28 | 0.62 | 0.29 |
| wide/new-targets | 0.95 | 0.86 | 0.95 | 0.90 | 1.06 | 1.75 |
| deep/standard | 1.14 | 1.71 | 1.66 | 1.87 | 1.62 | 2.06 |
| deep/new-targets | 1.23 | 1.86 | 1.46 | 1.64 | 2.07 | 2.73 |
| sparse/standard | 0.98 | 1.00 | 0.95 | 1.00 | 0.92 | 1.00 |
| sparse/new-targets | 1.00 | 1.00 | 1.06 | 1.01 | 1.00 | 1.00 |
| flat/standard | 1.08 | 1.62 | 1.12 | 2.12 | 1.12 | 1.39 |
| flat/new-targets | 1.18 | 1.27 | 1.29 | 1.56 | 1.34 | 2.01 |
| gentle/standard | 1.06 | 1.29 | 1.62 | 2.05 | 1.14 | 1.32 |
| gentle/new-targets | 1.06 | 1.57 | 1.98 | 4.52 | 1.18 | 1.73 |
| like/new-targets | 1.00 | 1.00 | 1.11 | 1.04 | 1.00 | 1.00 |
| crowd/standard | 1.00 | 1.00 | 1.03 | 1.00 | 1.04 | 1.57 |
| crowd/new-targets | 1.04 | 1.00 | 1.41 | 1.65 | 1.09 | 1.00 |
| classic-deep/classic | 1.08 | 1.12 | 1.13 | 1.05 | 1.05 | 1.00 |
| sparse+bands/standard | 1.00 | 1.00 | 0.96 | 0.86 | 0.94 | 1.00 |
| sparse+bands/new-targets | 1.09 | 2.50 | 1.07 | 1.01 | 1.00 | 1.00 |

`NearTieTest` lets unrelated segments scan 3.4M pairs and not 3M, where nothing is followed. The deep screen takes them to 3.24M.

## Wrong guesses

- **One process understates a pass through the pool.** The first version cost 8% more CPU there on `deep`. On 24 nodes with a feed it gave 19.5 plans a second for 179, and a p99 of 11 s.
  The cause was found by reading. A follower read all 8M sizes. The gateway's table keeps under a second of steps, so every group looked up every candidate, while the plan held 128 MB that others waited for. That had been charged 20 a candidate.
- **Sprints that always double** took 14 legs of 16M pairs on a family, for one to three steps each. Sprints of 1.2M take 18 legs.
- **Following with no peeling first** would lose plans that beat greedy, which `ProofTest` asks for. It was not built.
- **Widening the slack's two deviations for hindsight** took a standard plan on `wide` to 2.7 times the pairs in `WorkTest`. The bound is a test and no proof, so it does not.
- **A limit that rises with the room** was not built. The wrong plans had 9% to 50%, but so do the dear sound ones, whose crowd is not on the list.

## Still open

- **A family that no sample shows is missed where following is too dear,** and gets 92% to 93%. `HardCatalogTest.familyInACrowdTooDearForATrialIsFound` shows that with no allowance. The deep screen cannot help, as each member leads only once the last is picked.
  Such a family was followed in 301M pairs, for 273M of the allowance. By the forecast, it is refused from about 800M pairs, or 270M if a target must be counted first. It is refused sooner if over 100,000 candidates contend in a pool of over 2M. Those sizes were not run.
- The bounds on the list still rest on screens. [Two holes](bugs/bounds-trust-a-list-that-lacks-the-rivals.md) were found and closed.
