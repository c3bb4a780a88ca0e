# A sound node was blamed because its sources were down

**Found by** an independent test of 0.8.0's fixes, one of which had caused it. No release had it.

**How it showed.** An emptied node waited over `dead_seconds` for both other holders. It copied as soon as they returned, but `status` said that it lately could not, and it was put on probation.

**Cause.** Its wait counted the time in which there was no source.

**Fix.** The leader blames no node until a source has been there for `dead_seconds`. The first fix changed only the warning, and the group could still move to a spare node. Moves now go by the same rule. That was not enough either: the node reported its old wait throughout a copy, however long. Its wait now starts afresh at the first offer.

The new test (seed 1) went on failing for a reason of its own: a blank simulated disk has no data folder, so its probe fails, and the node counts as gone. A real node makes that folder at its start.

**Cost.** None.

**Test.** `LaggingNodeTest.anEmptiedNodeIsNotBlamedForTheTimeThatItsSourcesWereDown` and `norIsItsGroupMovedToASpareNode`.
