# A question that holds an earlier plan's picks gets a reach up to 3.9% out

**Found by** an independent test of plans. With 1,000 earlier picks in `include` or `candidates`, the reach was 1.8% to 3.0% high and outside its bounds. With them in `none_of` it was 3.9% low.
A count of over 12,000 segments that held such picks was up to 3.3% high.

**Cause.** Among like segments, a plan picks those that are lucky on its sample. A later question scaled up an arc inside that sample. Counts had strata against this, but only one past 12,000 segments.

**Fix.** `Hindsight` makes every bound hold for all lists of the question's lengths at once, by a union bound. Counts sample more households, or all. The strata went, as nothing needs them.

| option | why not |
|---|---|
| Turn the circle by a hash of the question | The new arc still falls in the old sample as often as that is long: one question in five here. |
| Strata for plans too, or counting at the circle's middle | Neither mends the ceiling. A user who keeps the picks with the best reported gains has also chosen on the count's own arcs. |
| Always count exactly | It grows with the data, even for a question that names nothing. |

These were reasoned out and not built.

**What is not proved.** A count stops at 32M households, since 10,000 names would ask for 500M. That is more data than any test has. The first eight prefixes of a list, `k`, words and budgets get no allowance.

**Test.** `ChainedQuestionsTest`. Without the fix a plan is 2.2% out and a count 2.5%. A first test that only included 300 to 600 earlier picks passed without the fix on this small catalog, and was dropped.
`BreakdownTest` now asks for no allowance, so that its long lists are still sampled.

**Cost,** with [the ceiling's fix](earlier-picks-lower-the-ceiling.md), for 200 of the benchmark's questions on 220M pairs with bands, in one process. Each of them names at least four segments.

| shape | CPU, ms a plan | pairs scanned, millions | rounds |
|---|---|---|---|
| wide | 87 to 100 | 2.1 to 4.7 | 2.55 to 2.71 |
| small | 58 to 65 | 1.9 to 4.3 | 2.44 to 2.40 |
| flat | 127 to 127 | 4.2 to 4.3 | 3.32 to 3.35 |

On far more data, a count with 500 names or more reads up to 340 times as many households as before. That was not measured.
