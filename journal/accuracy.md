# Making the review hard to fool

The planner picks on a sketch of a shortlist, then reviews the picks. On the benchmark's questions at
k = 300 the first version already reached 97% to 100% of exact greedy. That proved little, so I read
each of its short cuts and built data against it (`Trap` in the tests). Figures are the true reach of
the picks over exact greedy's, under the default spec unless noted.

## What failed

| Data | Before | After | Cause |
|---|---|---|---|
| Shared core, every household with one placement | 24% | 100% | Probes were split in two by a placement bit, so one half was empty |
| Hidden segments that hold a pick's gain and half again | 67% | 100% | A probe tried only to swap the last pick for an addition |
| The same, hidden by the cap | 68% | 98.9% | As above |
| k = 1, one segment of 130 among 27,000 of 100 | 77% | 100% | The probe saw under five households of each |
| 30,000 copies above 20,000 small segments | 88.5% | 99.5% | A thin probe chose rivals that only tied with the picks |
| Near-equal segments, k = 1,000 | 93.3% | 98.3% | Greedy needs the small segments of one panel, and the shortlist ended above them |
| Deep data, k = 1,000 | 96.3%, 24 rounds | 99.6%, about 5 rounds | The picks covered the whole sample early; the planner widened and never deepened |
| rail507, k = 50, the smallest spec | 58% | 96.8% | The probes' budget shrank with the spec, to 250 pairs |

Two of these came from sweeping k and the spec, and not from a trap. The store passed its model,
damage and crash tests at the first run, on 100 seeds. Changing each byte of a request found one
exception that escaped from the bitmap decoder.

My first superset traps passed. The hidden segments were so nearly as good as the picks that noise
chose a few, which exposed the rest. They failed once the margin was wider.

## Catching supersets

A hidden superset adds less than the last pick, so it never looks like a good addition. The sign that
is left: the probe's rivals add much more than the sketch's own runners-up. Mean rounds over the wide
mix (250M pairs, 3 to 12 questions of each class):

| Response to that sign | Rounds |
|---|---|
| None | 2.32 |
| Widen when rivals add 1.25 times as much | 2.89 |
| Widen at 3 times | 2.70 |
| At 3 times, one small rematch; widen only if it wins | 2.46 |
| The same, with a shortlist of 8 a pick | 2.23 |

I expected the sign to be rare on ordinary data. It was not: with eight copies of each audience, 2,000
segments hold little more than 300 distinct ones, so the runners-up were nearly worthless. The longer
shortlist removed the cause.

## Other settings tried

On the wide mix, against 99.61% mean quality and 6.4M pairs read:

| Change | Quality | Rounds | Pairs read | Kept |
|---|---|---|---|---|
| None | 99.61% | 2.46 | 6.4M | |
| `covered_households` 28,000 | 99.48% | 2.52 | 6.0M | No: deepening takes back the saving |
| Shortlist of 4,000 | 99.37% | 2.34 | 7.2M | No: near-equal segments fell to 96.9% |
| Validating on 20,000 households | 99.61% | 2.46 | 6.3M | No: saves nothing |
| Probes half as large | 99.61% | 2.44 | 6.0M | No: they are the only defence against traps |
| Pilot half as large | 99.60% | 2.46 | 6.3M | No: saves nothing |

Leaving a targeted sketch uncapped when the pilot says it fits spares a recount and a rematch, and took
the mix from 7.3M pairs read to 6.4M. CPU times on the shared machine varied twofold between identical
runs, so I compared rounds and pairs.

## Gains above sizes

An estimated gain could exceed its segment's exact size. Cutting it off would remove only the upward
errors: for 300 disjoint picks with 5% noise each, that works out at 2% off the total. The excess goes
to the other gains instead.

## The report was biased low

One of 30,050 estimates in a fault run was 1.61% low. That kept the promise, but it was 5.4 standard deviations. I suspected missing
pairs; recounting the sample from the checker's own model gave the same figure. The fault was in my reasoning. I had taken the reporting sample
to be independent of the picks because it shares no household with the picking one. But a segment has a fixed number of households, so one
that was lucky in a fifth of the circle is unlucky in the rest. The bias is the luck times `p / (1 - p)`, for a picking rate `p`. That is nothing
at 0.3%, and up to 1.5% at the largest luck and rate allowed, which would break the 2% often.

Counting exactly, or on a larger sample, would have cost rounds for every middling target. Instead the picking sample's count is added as it
is, and the sketch already has it. On 210 equal segments and 31 seeds (`ReportedReachTest`), the mean error went from -0.53% to -0.04%, and
the worst from 0.88% to 0.32%. No pick changes. The study had shown only unsigned errors, which hid this.

## Still open

On deep data, plans on top of bought segments reach 96.6% at worst, under the 97% we aim for. A larger
budget or cap does not move it. A `covered_households` of 100,000 gave 98.4% there, but more than doubled
the median wide sketch.
