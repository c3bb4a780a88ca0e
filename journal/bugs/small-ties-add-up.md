# Near ties that no sample can call gave 75% to 88% of greedy

**Found by** independent tests of the planner, in four forms.

| catalog | worst plan |
|---|---|
| 30 regions, each with two halves and four models that are 0.5% smaller | 88% |
| One large tie whose better side goes on with small, unlisted segments | 88% |
| A race of over 200 segments | 75% |
| 50 states crossed by 37 bands that are 1% smaller, after one small pick | 80% |

**Cause.** Exact greedy turns on differences that are far below a sample's noise. The planner guessed where each choice leads, but only at
steps of 3%, one tie at a time, and among listed segments. It never found out which side greedy takes.

**Fix.** It now finds out. `Replay` drafts the plan, has the shards count the draft exactly, and then counts the racers of every step that is in
doubt. A count stays good until a pick takes some of that segment, so any number of separate ties cost two more rounds. The path is screened for
unlisted segments, and kept if it reaches more. `Ties` does this only if the ties could matter, by either of two signs.

- `Stakes`: at a step with 8% of the reach, a racer that was left out overlaps the pick without being its copy. Its side may go on off the list.
- `Ceiling`: the list holds a choice that covers 2.5% more of the sample. A Lagrangian bound usually rules that out. If not, greedy runs once more,
  and favours the columns that the bound's passes chose. This sees many small ties, and states and bands.

The first form of this fix [was far too dear](counting-ties-was-too-dear.md).

**The same mistake elsewhere.** Screens ruled segments out whose size was below a pick's sampled gain, and `Unrivalled` skipped such steps.
Chance raises that gain, so both dropped the segment that truly leads. Both now allow for the noise.

**Tried and left.**

| idea | why not |
|---|---|
| Count every race | Nearly every late step is one, so each plan would read its whole list exactly. |
| Count any overlap as a stake | Ordinary plans then have 3% to 7% at stake. |
| Stakes alone | They missed the states and bands. |
| Screen the path in the sample's own greedy order | That puts the loser of the tie first again, and hides the rivals. |
| Follow further ties for as long as a screen shows any | Dense data always has more. It nearly doubled the mean plan on flat data, for under 0.3% of reach. |
| Follow them only once a replay has gained | The first may lose reach until the screen adds the better side. So a fall counts too. |
| Go on until the stakes are small | The benchmark's live rows make overlaps dense. A third of its plans then took about 40 rounds, not 6, and gained 0.3% at most. Three turns that do not move the reach now end it. |
| Fewer turns, passing over racers that are picked a little later | States and bands after 12 first picks got 86%, and one random catalog 94.6%. |
| Count only the steps in doubt | A later pick then led the next draft by chance, and the states lost again. |

**Still open.** The counts have an allowance, and stop after 24 turns, or after three that change nothing. States and bands after 12 tied first picks so got 86% in 2 of 24 seeds.
Small ties whose better sides go on off the list give no sign. No fix can do without a bound: exact greedy depends on every pair of every racer,
and 30 s do not suffice to read them all at each step. A screen that goes by rows also shows an unlisted racer at a small step only about half the time.
[Following exact greedy](score-bands-lead-greedy-on.md) has since mended the first two, where the target is within its bound.
[Racers that are too large to count](racers-too-large-to-count.md) have an entry of their own.

**Cost.** In one process, on 12M wide pairs with 24M live ones, 4 of 100 plans count ties. The mean plan scans 2% more, makes 4.6 rounds and not 4.4, and takes
about a fifth more CPU, mostly for the bound. These are the means of 100 standard plans on 20M pairs with 2M live ones, before and after. The machine was
busy, and the CPU differed by under a fifth either way.

| shape | scanned pairs | rounds |
|---|---|---|
| wide | 1.19M, 1.20M | 3.97, 3.97 |
| flat | 3.51M, 3.43M | 4.66, 4.76 |
| deep | 0.58M, 0.58M | 2.68, 2.68 |
| sparse | 1.40M, 1.41M | 3.94, 3.94 |
| small | 0.86M, 0.87M | 3.53, 3.53 |

**Tests.** `NearTieTest`, in which one case of what is still open is expected to fail, and `ScaledBoundsTest.catalogOfNearTies`.
