# A deletion leaves a segment that it names

An independent test of the store found it, with no fault. A batch added a household to two segments while a deletion named both. The deletion got the later
snapshot, yet the segment that had been empty kept its pair.

## Cause

The gateway logged only the segments that had pairs when it measured the deletion. A name that it did not know at all was left out too.

## Fix

The deletion lists every segment that it matches. A name with no number cannot be listed, and numbering each would use up a name for every misspelling. So
such a deletion first commits on the condition that no pairs were added since it looked (`ChangeRequest.noAddsSince`). If some were, it numbers the names and tries again.

Prefixes match the names that are known when the request arrives, as documented. At first the empty ones were left out if there were over 2,000,000 matches, to bound
the block, and one that got pairs meanwhile kept them. A long list is now a bitmap, of 12.5 MB at most for 100M names, and a store takes from it only the segments that have pairs.
That is one more kind of record in a slice. `aDeletionTakesEmptySegmentsHoweverManyThereAre` and `StoreContract.deletionMayListMillionsOfEmptySegments` show it.

A load's commit was checked for the same mistake. Its segments come from its batches, and the sizes decide only whether it fits.

## Cost

On a cluster that is taking adds, a deletion with an unknown name takes two blocks and uses that name up.

## Tests

`LateCopiesTest`: `aDeletionTakesASegmentThatHadNoPairsWhenItWasMeasured` and `aDeletionTakesASegmentThatGetsItsNameMeanwhile`.
