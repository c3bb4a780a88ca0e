# Samples that earlier answers cannot bias

## The problem

Any segment [may have been made from a plan's picks](bugs/saved-plans-are-miscounted.md). It then has up to 3.8% too many households on the arc that chose them. What it leaves of a target is out by more: by 12% if it takes three quarters.

## Counts

My first idea was to count on a half of the circle that no plan chooses on. That is wrong where it matters most. A plan of 2,000 picks among 4M households chooses on a large part of the circle, and the rest then has as many too few as that part has too many.

| option | verdict |
|---|---|
| Count where no plan chooses | Biased the other way, as above. |
| Start each count at a hash of its question | It meets the earlier arc as often as that is long. |
| Allow for any luck, as for a long list of names | It takes 32M sampled households. |
| Count on one arc, and again if a named segment looks unfair there | It needs every pick's length too, which doubles the count, and is one more threshold. |
| **A comb of equal arcs over the whole circle** | Chosen. It needs no new question, so 0.9.0's shards answer it. |

With `m` teeth, a stretch is weighed wrongly by at most `1 / 2m` of the circle. The worst case above differs by 25% between inside and outside, so 16 teeth leave 0.8%. A plan is lucky in at most some 270,000 households, which matters less to a larger count. So a count of `R` households has `24M / R` teeth, and at least one. At production's size that is one, at the circle's end, and the disks see no more reads than before.

## Choices and ceilings

Sketches grow by lengthening one arc, so they cannot use a comb. But a named segment's size is known, and so is its share of a fair arc. `Fairness` counts 100,000 households of each of the 16 largest, in the plan's first round. If one is three deviations out, and by enough to matter to the plan's reach, the plan is made again a quarter of the circle further on.

If none of four starts is fair, an earlier plan chose on much of the circle, which happens only among a few million households. The plan is then proved, with no trust in any sample. One with a budget cannot be proved, so it takes the largest samples and exact counts.

**The first version tested too few,** as an independent test of it showed. It took the 16 largest of all that were named by ID. So 16 large candidates hid a saved segment in the target, and one that a prefix offered was not tested. Plans got 93% of greedy, and said `proved`. The target and the candidates now have 16 each, and a selection that matches at most 1,000 counts as a list. That still left 2 plans of 20 at 94%, whose saved households were cut into counties of 37,000, under the least size that was tested. That size fell from 40,000 to 10,000, which adds 8% to the mean pairs of two rows of `WorkTest`, on `small` with new targets. Their budgets rose with it.

**Left.** A saved segment in a larger pool, behind 16 larger ones, or in still smaller parts, is counted rightly, but not tested before the choice, so that fault remains there. Testing every rival would take 100,000 pairs for each. Ceilings and screens on a comb would mend it for all, and are untried. `SavedPlansTest.whatItLeftIsFoundInAnOpenPool` is expected to fail. An excess of under 1% goes unseen, and can be several times that in what the segment leaves.

## Cost

`WorkTest`'s mean pairs moved by under 3% in 17 of 20 rows of the layered shapes. The others rose, and their budgets with them:

| row | pairs before | after |
|---|---:|---:|
| sparse, new targets | 829,955 | 878,795 |
| like, new targets | 645,086 | 713,246 |
| sparse with bands, new targets | 811,587 | 869,524 |

In the last, one plan also takes 5 rounds and not 2, which I take for a false alarm. `WorkTest` does not see that each tooth is a look-up of its own in every list.
