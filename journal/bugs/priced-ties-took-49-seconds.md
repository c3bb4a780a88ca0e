# Priced plans among many tied rivals solved for up to 49 s

**Found by** a profile of 150 priced questions on 200M wide pairs with bands, seed 21559. Five took 9 to 49 s of the solver, which was three quarters of its time for all 150.

**Cause.** Each had [too many rivals to read whole](priced-ties-among-too-many-rivals.md), and read up to 15M pairs of the likeliest. Three searches of that list each made all of the yardstick's runs, about 50 runs in all.
Three of the lists were samples, on which those runs cannot follow the yardstick anyway.

**Fix.** The two searches that favour a family no longer make the yardstick's runs. A list that cannot be whole is sampled for 3.6M pairs. And a pick's households are charged in batches, so that their rows' cache misses overlap.

| solver, s, on a busy machine | before | batches alone | all three | reach, beside before |
|---|---|---|---|---|
| `list`, 1,000 picks, whole | 49 | 24 | 13 | the same |
| `target-30%`, 300, whole | 8.8 | | 6.3 | the same |
| `include`, 1,000, sampled | 29 | | 4.9 | 99.9% |
| `no-giants`, 300, sampled | 28 | 18 | 2.0 | 98.9% |
| `all`, 300, sampled | 27 | 18 | 6.0 | 99.9% |

The other 145 answers are the same, and took no less time.

**What lost.** Sampling the whole lists too took the first two to 4.1 and 3.1 s. But the second lost 1.7% of its reach, and only a whole list settles a tie as the yardstick does.

**Not checked.** The yardstick was too slow on this data to score these five.
