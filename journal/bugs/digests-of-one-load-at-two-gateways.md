# A load's digests were judged one batch and one gateway at a time

**Found by** a review of the known issues, and an independent test of the fixes to loads.

**How it showed.** Three inputs counted twice: both forms of a digest in one load through two gateways, two files that were each sorted by household, and a live batch beside an open load. A sound `--replace` that changed the form was refused if a household's segments came in different batches.

**Cause.** Each gateway kept its own samples, and took a batch's first 2,000 digests. Hexadecimal and Base64 sort differently, so those shared nothing. Nothing was checked at the commit, the only time when a load's segments are known.

**Fix.** From format level 8, a load's batch carries `LoadDigests`, which the catalog merges by load.

| it holds | use |
|---|---|
| the 256 smallest keys of each form | The catalog refuses a batch that puts one in both. |
| 256 digests whose other form was outside the segments named so far | The commit asks the shards again, and waits for them. The batch is no longer refused, unless its load has a prefix. |
| 64 of any digests | The commit looks for their other form for up to 3 s, if the cluster has had both. |

A batch's sample also has every digest with six given bits zero, which no order changes.

**Wrong guess.** The first bits were used for that at first. A sorted source has all of those in one batch.

**Cost.** Until `reach digests --length 44 --case lower`, a load's batch of hashes takes about 10 KB more of the catalog's log, and its commit one more read. A wrong load with no prefix is refused only after its upload. If a change of form leaves one segment behind, that is found only by the sample: 256 suspects miss a share of 2% in 0.6% of loads. A split replacement that changes the form stays refused, since its households would count twice between the commits.

**Tests.** In `DigestCaseTest`: `soMayOneWhoseLaterBatchHasAnotherSegmentOfTheHousehold`, `anyGatewayRefusesACommitThatLeavesTheOtherFormUntilThatIsGoneOrAllowed`, `twoGatewaysCompareTheBatchesOfOneLoad` and the three after it. `soMayALoadWithNoPrefix` now expects its refusal at the commit.

**What is left.** Each has a test that is expected to fail.

- Live batches that two gateways save at one moment. The catalog would need a sample with every batch of every feed, and to keep those of recent blocks. That was not tried. Any later batch with a shared digest is refused.
- A revert that brings back the old form. It has only fingerprints, from which the other form cannot be computed.
- A batch that removes one form and adds the other is refused. Leaving its own removals aside was not tried, since `load` sends the two rows in different lanes of a larger file.
