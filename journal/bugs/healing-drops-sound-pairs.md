# Healing let one harmed copy replace two sound ones, and `status` did not wait for it

**Found by** an independent reading of [the comparison of copies](replicas-that-0.7.0-left-different.md). No release had it.

**How it showed.** Only in a test of two stores: one that had [fallen back to older days](mended-days-are-lost-at-a-purge.md) won, so its pairs would expire early everywhere. On real nodes the purge merged the older days away first.
Just after a roll, `status` was healthy while exact counts were 1,000, 1,000 and 51,081.

**Cause.** The rule "fewest pairs, earliest days" knew one of 0.7.0's two kinds of harm. Nothing reported a comparison.

**Fix.** All holders are compared at the same snapshots, by their pairs on each day (`DayDigest.soundestOf`).

1. Evidence. A copy that is sound after a revert still has its days as raises over nothing. One with fewer pairs of such a day has dropped them, and loses even as a majority.
2. Two copies that agree win, unless the third's further pairs are of several days, which one sweep cannot give.
3. Otherwise the pairs that last longest win, since those expire within one period, and dropped ones are lost.

`status` and `reach upgrade` wait for the comparison. On a cluster that 0.7.0 had left with 1,000, 101,000 and 101,000, every copy gave 1,000 as soon as `status` was healthy.
The gateways' sizes stayed right across their restarts: no table outlasts its process, and a copied one is audited like any other.

**Options that lost.** Turning the old rule round, with the evidence but with no vote, never drops a pair. But one copy with overdue pairs then replaces two sound ones, and real nodes have shown that harm.
A union of all copies has the same fault, and would change a store outside the log.

**What no fix can tell.** Let two copies agree, and the third have more pairs of one day. A sweep that dated the third's pairs anew leaves just the same files as one renewal that both others lost.
The first takes no fault, and the second a mend in a cluster with no whole copy, a purge, and a copy of the result. So the two win, and `twoCopiesThatLostTheRenewalsOfOneDayDoNotOutvoteASoundOne` is expected to fail.
For the same reason, two copies with overdue pairs win once the third has expired all the reverted ones, or has merged its days on 0.8.0.
A second look for evidence found none. A sweep sets each undated pair's day, and a renewal becomes the same record once it is merged with the pair's first. No file tells of a mend.
`ComparisonTest.aRenewedCopyAndOneThatWasDatedAnewGiveTheSameDigests` shows that the digests are equal, before and after the older days expire. So a rule on digests that passed one of the three expected failures would pick the harmed copy in its mirror image.
A third look compared the stores' own records, for a segment that was renewed in one and dated anew in the other. Their change logs differed. Once those were trimmed and the days merged, every run had the same records, and the tables the same length.
A log goes a pin period after the harm, and 0.7.0 may have run for months since. So from then on no fix is possible. Reading logs could help only a copy that is compared within about an hour of the sweep that harmed it, and was not built.

**Cost.** No copy is healed until all holders run 0.8.0. Until `reach upgrade`, `status` waits for a read of every replica with days, and up to 3 s for a peer on 0.7.0.

**Tests.** `ComparisonTest` and `DifferingCopiesTest`.
