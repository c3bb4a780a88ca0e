# Delta's feed without versions kept a pair that the table lacked

**Found by** an independent test of the clients. Two commits moved households from one segment to a second, and on to a third. The export had no `_commit_version`, and its preimages came first. All households ended in both the second and the third.

**Cause.** A run of preimages and postimages was taken for one commit, in which a pair that is both removed and added stays.

**Fix.** Without versions, such a pair stays only if the run has one preimage, or each of its household's pairs has the same place among the preimages as among the postimages. Otherwise it may be two commits, and the feed is refused like any other that adds and removes a pair in no known order.

**The first fix refused too much,** as an independent test of it showed. It lacked the rule of places, and so refused a real update of another column in two rows, since Delta writes a commit's preimages first. I had even reordered an existing test's rows to pass. They are back as they were.

**The second trusted too much.** It went by the one pair's place, which sorting by segment can line up. A further independent test found that, and `FeedsTest.twoMovesOfAHouseholdAreNotTakenForOneThoughSortingLinesUpAPair` shows it. A sorted export of a move there and back still has the bytes of one update.

**Tests.** A case in `FeedsTest` among the refused orders, and `aPreimageIsPassedOverOnlyWhereThePairStays`.
