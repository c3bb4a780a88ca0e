# A team's commit replaced a segment outside its prefixes

**Found by** an independent test of teams' tokens.

**How it showed.** A token without prefixes added one row of `zenith/1` to a load of the team `acme/`. The team committed, `zenith/1` kept 1 of 5,000 households, and the team was told its size.

**Cause.** Each batch was checked against its own token, and the commit against none.

**Fix.** Measuring or committing a load checks its segments against the caller's prefixes, and gets 403 without naming the stranger. Every commit now depends on the load being as it was when it was judged, so a last batch cannot slip in. The team can still abandon the load.

**Cost.** A commit is judged again if a batch of its load arrives meanwhile.

**Test.** `TeamTokensTest.aTeamCommitsNoRowThatAWiderTokenPutOutsideItsPrefixesEvenAtTheLastMoment`.
