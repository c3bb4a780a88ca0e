# Why deep data was three times slower

## The problem

On 500M deep pairs the p99 was 4.4 s and a plan took 560 core-ms, against 1.65 s and 260 on wide data.
Broad plans took five rounds.

## What a trace of each question showed

| finding | cause | change |
|---|---|---|
| Most broad plans sketched and reviewed twice | The first threshold comes from a guess of the reach, a third of the summed sizes. On deep data that is several times the number of households, so the first sample was a third of what it should be and failed the luck test. | Groups report new households with the growth, and the guess is at most 90% of them. |
| Each shortlist's lists were opened twice | The first piece of an arc held 6 deep households, and a piece may be only so many times all before it. | The first piece has at least 32 households. |
| Testing rows against a 24,000-segment pool took 17% of a shard's time | It used a bitmap of all 40M segments, 5 MB. | Pools of up to 50,000 use the small hashed filter. |
| Probes often needed one more round | A group's share is about 35 long rows, and groups differ by a quarter. | Their margin went from 1.2 to 1.5. |

In one process, plans without giants then took 2 rounds instead of 5 and read 19M pairs instead of 45M.

## Options for the guess

The largest segment's size would have been a free stand-in for the population, but a pinned query knows
exact sizes only for its own pool, so the answer would have depended on how it was asked. Always using
the whole budget needs no guess, but would have made wide sketches half as large again.

## What is left

A deep test set has only 150,000 households, so a plan samples a quarter of them and many counts are
exact. The cost that remains is opening 2,400 lists in each of about six runs of each group, and reading
the small new runs by rows. Fewer runs, or a shorter shortlist where sizes fall steeply, would be next.
