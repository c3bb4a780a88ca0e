# A deletion with only its key removed nothing

**Found by** an independent test of the clients. A database's log gives a deleted row only its key, as in `h7,,delete`. `load --op-column` exited with 0, and every deleted household kept its pairs.

**Cause.** An empty list of segments gave no pairs, whatever the op was.

**Fix.** A removal with no segments is refused, since it may mean all of the household's pairs or none. In Delta's feed with versions a deleted row is whole, so there it is passed over.

**Test.** `FeedsTest.aDeletionThatHasOnlyItsKeyIsRefusedOutsideDeltasFeed`.
