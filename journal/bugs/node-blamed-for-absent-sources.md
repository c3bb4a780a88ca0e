# A sound node was blamed because its sources were down

**Found by** an independent test of 0.8.0's fixes, one of which had caused it. No release had it.

**How it showed.** An emptied node waited over `dead_seconds` for both other holders. It copied as soon as they returned, but `status` said that it lately could not, and it was put on probation.

**Cause.** Its wait counted the time in which there was no source.

**Fix.** The leader blames no node until a source has been there for `dead_seconds`. It may still start a move of the group to a spare node.

**Cost.** None.

**Test.** `LaggingNodeTest.anEmptiedNodeIsNotBlamedForTheTimeThatItsSourcesWereDown`.
