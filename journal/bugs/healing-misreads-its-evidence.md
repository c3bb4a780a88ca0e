# Healing took another segment's revert for evidence, and hidden days for none

**Found by** an independent test of [the rules of healing](healing-drops-sound-pairs.md), which had caused both. No release had them.

**How it showed.** 0.7.0 had left counts of 1,000, 1,000 and 101,000, and an unrelated segment was reverted that day. After the roll all three counted 101,000. So they did when two copies had hidden a revert's days, and midnight came before `reach upgrade`.

**Cause.** The evidence joined two sums over the whole replica. The harmed copy had more exposed days in one segment, which it had not merged yet, and more pairs of that day in another. A hidden day counted as a readable one, so the majority won.

**Fix.** A range that seems to refute a copy is split until one segment does so, or none. A copy is also refuted if it hides days that another reads.

**Options that lost.** Sums by segment and day would be too large. Demanding that the exposed days cover the whole surplus still fails beside a large revert.

**Cost.** About 20 more steps for each copy that is refuted, most of them small. Copies that agree take none.

**Tests.** `ComparisonTest.aRevertOfAnotherSegmentIsNoEvidenceForAHarmedCopy` and `twoCopiesThatHideTheirDaysDoNotOutvoteOneThatReadsThem` fail without the fix. The first form of the first passed, since a compaction of so small a store merges no days. It now checks that they were merged.
