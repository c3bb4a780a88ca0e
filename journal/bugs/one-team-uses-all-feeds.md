# One team could use all the feeds

**Found by** an independent test of the fixes to loads. No release had it.

**How it showed.** After one team had made 1,000 feeds, the others got 413, and so their consumers left no signs.

**Cause.** A feed's key was one hash of its name and prefixes, so the catalog could not tell whose it was.

**Fix.** A feed is kept with its prefixes, and each such team has at most 100. It takes ten teams to fill the cluster's 1,000, which still bound the checkpoint.

**Test.** `TeamTokensTest.oneTeamCannotUseUpTheFeeds`.
