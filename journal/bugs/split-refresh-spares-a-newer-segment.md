# A split refresh spared a segment that was named after it began

**Found by** an independent test of the clients. While `load --replace-prefix` still read its export, a batch named a new segment under the prefix. A refresh of one commit emptied it, and a split one left it, with exit 0.

**Cause.** The segments to empty were listed at the snapshot from before the command.

**Fix.** They are listed again after the last commit. The guard against shrinking goes by that list too, in place of a load that was opened only to measure the prefix.

**Test.** `ReplacerTest.aSplitRefreshAlsoEmptiesASegmentThatWasNamedAfterItBegan`.
