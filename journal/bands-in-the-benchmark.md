# Bands in the benchmark

**Problem.** Providers sell deciles, age bands and regions: disjoint segments of equal size, in several versions that nearly agree. The planner's
hard catalogs are made of such families, but the benchmark had one version of age, income and places, and no scores. So nobody knew how often
an ordinary plan loses its challenge, or what that costs.

**Options.** Only the chosen one was built. The others were rejected by reasoning, which the coverage below bears out.

| option | why |
|---|---|
| Put the bands under the providers' prefixes, in every pool | They would win nearly every pick, and `small` and `gentle` would stop testing a long, flat tail. |
| A new shape | Bands would never meet the other shapes' row lengths. |
| A prefix of their own on every shape, offered by four pools in ten | Chosen. |

This is the share of households that 300 picks of the `no-giants` class cover:

| shape | bands barred | with scores | with all bands |
|---|---|---|---|
| wide | 58% | 89% | 96% |
| sparse | 33% | 68% | 89% |
| small | 21% | 81% | 94% |
| gentle | 35% | 95% | 99% |

A version is one shared shuffle, and then a provider's own shuffle within blocks. Both can be undone, so bands are still made in any order with no table.

**Result.** These are the first 300 standard questions on each shape, with seed 7, in one process with no live changes, on the planner of `d290d7c5`.
Each cell gives the plans, their mean rounds and their mean pairs scanned.

| shape, pairs | not challenged | won the challenge | lost it | worst quality |
|---|---|---|---|---|
| wide, 60M | 146, 4.1, 3.6M | 154, 7.3, 4.2M | 0 | 98.9% |
| deep, 150M | 234, 5.6, 3.4M | 66, 7.4, 4.1M | 0 | 98.7% |
| sparse, 30M | 157, 3.4, 1.4M | 138, 6.9, 3.7M | 5, 10, 28M | 99.1% |
| flat, 150M | 213, 5.3, 3.9M | 87, 12.3, 17M | 0 | 99.2% |
| small, 30M | 198, 2.9, 1.6M | 97, 7.5, 3.8M | 5, 10, 15M | 99.1% |
| gentle, 80M | 210, 4.2, 2.0M | 90, 9.5, 13M | 0 | 99.2% |

All ten losses were of the `all` class at `k` = 10. So losing is rare, and the cost is in the challenges that are won: a fifth to a half of all plans.
