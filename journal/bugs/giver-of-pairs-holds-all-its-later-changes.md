# A copy that gave pairs held all of a region's later changes

**Found by** an independent reading of [the borrowing of pairs](old-pair-lost-in-both-orders.md). It was not shown on a cluster.

**How it would show.** A damaged copy asks for pairs as of a snapshot that is far from the giver's trees. A giver with a small heap could run out of it.

**Cause.** A reply's pairs were bounded, but not the changes between that snapshot and the trees, which are read first.

**Fix.** The giver stops reading once it holds more changes than a reply may have pairs, and asks for the region in halves.

**Not bounded.** The taker's own changes of a region, between that snapshot and its trees.

**Left as it is.** A household that the taker never had still ends the mend, even if another copy would do. Copies of one era cannot differ so, and the count of pairs is no proof once they do.

**Cost.** Such a region takes more calls, and each reads the giver's logs again.

**Test.** `LostPairsTest.aCopyThatIsFarAheadGivesARegionInHalves` got the pairs, and no request for halves, without the fix.
