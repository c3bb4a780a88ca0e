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

A second reading found that change right, with one gap. Picks that fill spare slots are chosen on a probe, and may have no household
outside it, which could cost 0.75% at the highest probing rate. The validating sample now always holds the probe's, and is added as it is too. That costs no question.

## Near-equal segments

On 2B wide pairs, the worst plan on all four panels had 96.7%. A panel's segments are disjoint, so exact greedy stays in the panel
where it starts: each pick lowers the other panels' gains and not its own. After ten picks that effect is 0.7%, which is one or two of a
segment's sampled households. Greedy on the sample therefore starts on all four, and an even mix is worth 96.4%. The luck check passed it, since I had
allowed 4.5% on the belief that the loss is a third of the luck. With gains corrected by exact sizes, it is all of it.

In a simulation of those panels, on 100 seeds:

| Option | Worst | Median |
|---|---|---|
| As it was | 96.0% | 97.5% |
| Twice the sample | 97.1% | 98.8% |
| Four times the sample | 98.0% | 99.4% |
| The same sample; take each pick again beside all the others, four times over | 99.8% | 100% |

The sample already ranks the finished plans rightly, so retaking needs no round and no bytes. It adds about 20 ms of the solver's CPU to such a plan.
Used on every plan it lowered quality by up to 0.04 points, as it fits the noise better, so it runs only when the picks are near-equal.

My first version (`eb2dbed`) stopped once a pass added under 0.1%. That left 12 of 2,000 simulated plans under 97%, and one real one at 96.4%: an even mix
gains next to nothing before it tips over. Going on until nothing changes left none, in 3.3 passes on average. Dropping and refilling half the picks at a time did as well, with more code.

I then built panels by other rules than the generator's. The old planner broke the promise on them. Worst of 20 seeds:

| Panels | Segments in each | Fall in size | Copies | k | Before | After |
|---|---|---|---|---|---|---|
| 3 | 800 | 20% | 2 | 300 | 97.9% | 100% |
| 8 | 600 | 10% | 1 | 300 | 94.0% | 100% |
| 2 | 1,500 | 50% | 3 | 300 | 98.8% | 100% |
| 6 | 100 | 30% | 2 | 50 | 93.9% | 100% |
| 4 | 3,000 | 25% | 1 | 1,000 | 95.9% | 100.1% |
| 4 | 200 | 30% | 1 | 100 | 98.5% | 100.3% |
| The same, on a sixth of the budget | | | | | 97.4% | 97.2% |
| The same, with a fall of 15% (`NearEqualTest`) | | | | | 94.1% | 100% |

The row that did not improve was my first draft of the test. There the advantage of one panel is no larger than the sample's noise.

## Few picks on deep data

The study's 96.75% at k = 10 understated it. On 2B deep pairs, large targets fell to 91.3% and middling ones to 94.5%. I blamed the pilot,
whose budget buys 90 deep households. That was the smaller cause: a household's first 12 segments are copies of two or three audiences, so the cap
hid the rest, and a rematch of only 20 segments could not show it. At k = 300, later picks make up for that.

| Large targets, k = 10, 24 questions | Worst | Rounds | Replies, MB |
|---|---|---|---|
| As it was | 91.3% | 3.6 | 20 |
| A pilot 8 times as large | 95.2% | 3.2 | 10 |
| Twice the pilot, and a quarter of the households, which loosens the cap | 97.4% | 4.0 | 7 |
| Cap and budget about 4 times as large, and the pilot 8 times (kept) | 98.4% | 3.5 | 14 |

All but the first row also have the fitted arcs below. The factor was √(150 / k) until the study showed 96.9% at k = 100; √(300 / k) gives 97.4% there.

## What 200 groups send

A group cannot know where the merged budget runs out, so each stops at its own share, with slack for chance. With 200 groups the slack was most of the
reply: a pilot with a budget of 300,000 pairs fetched 1M on wide data and 3M to 5M on deep, and up to 14M for a narrow pool. On deep data five long rows often
stopped a group too early, which cost another round.

Now the arc is cut to the budget before it is sent. That needs the mean row's length, and it changes answers, so it must be the same for a pinned snapshot. A pinned query has
all the sizes only if its pool is huge, which is also the only case that needs them. Three smaller changes came with it. A small target is read whole at once. A tier's
probe is cut from the whole pool's where that saw enough. An uncapped shortlist is sent in ascending order, which packs better.

Means over 24 questions of each class at k = 300, on 200 stores in one process, with segments numbered as they first arrive. Both planners ran at the same time on the same store code
and encodings, at `8d488c9`. Each cell is before, then after.

| Data, class | Rounds | Requests, MB | Replies, MB | Largest replies, MB | CPU, ms |
|---|---|---|---|---|---|
| 1B wide, the mix | 2.24, 2.20 | 3.4, 1.8 | 3.0, 1.8 | 34, 5.0 | 239, 237 |
| `target-30%` | 3.0, 3.0 | 6.0, 2.2 | 7.3, 2.9 | 25, 3.4 | 314, 259 |
| `target-3%` | 3.0, 3.0 | 6.6, 3.3 | 9.9, 2.8 | 34, 3.3 | 392, 311 |
| `target-0.3%` | 3.3, 2.6 | 6.9, 1.9 | 6.3, 2.5 | 22, 4.5 | 311, 227 |
| 2B deep, the mix | 2.46, 2.24 | 6.2, 5.3 | 5.5, 2.3 | 28, 5.9 | 633, 580 |
| `target-30%` | 3.2, 3.0 | 7.9, 7.4 | 13.5, 3.6 | 28, 5.1 | 1,085, 917 |
| `target-3%` | 3.7, 3.2 | 8.7, 6.9 | 13.7, 2.8 | 22, 3.9 | 751, 591 |
| `target-0.3%` | 3.5, 3.1 | 8.8, 1.2 | 7.4, 1.9 | 19, 3.5 | 253, 153 |
| `on-top` | 2.5, 2.2 | 8.8, 8.5 | 6.3, 2.5 | 18, 5.8 | 718, 679 |

No class's mean quality fell by over 0.06 points. Two things did get worse:

- A pool of 240,000 deep segments has under 1% of each row, so its samples became very thin, and small targets lost up to 3% against sending the pool. Sending it
  takes 95 to 210 MB a plan. Eight times the rows for such pools (`8d488c9`) loses at most 0.9%, for 10 MB of replies.
- The trap of exact copies, padded to a huge pool, fell from 99.2% to 98.4% at worst. Its uncovered households have far shorter rows than the mean.

## Still open

- Small targets on deep data are the worst plans, at 97.4% to 98%. I suspect segments that are too small for the shortlist and too rare for a probe of 200 households.
- About 4% to 6% of deep plans on a provider's pool, or on top of bought segments, take a second sketch, and so four rounds. They gain about 0.4 points by it.
- A deep plan still sends each group a tier of 24,000 segments, which is 25 kB.
- A near-equal plan's replies are 4.6 MB, mostly the 12 bytes that identify each sampled household.
