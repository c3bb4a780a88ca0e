# A wrong load that filled a shard node could not be reverted

**Found by** a review of the code, and shown by an independent test of expiry.

**How it showed.** Junk households filled a node. The revert that the runbook advises got 503, "no pairs can be added", until its snapshot had expired.

**Cause.** A revert's pages are staged like a producer's batches, and so counted as bringing households.

**Fix.** They no longer do. Their households come from a snapshot that can be pinned, which no shard has forgotten. A page is told from a batch by having no count of distinct pairs, so no format changes.

**Test.** `RevertsTest.aRevertNeedsNoRoomForHouseholds`.
