# A repeated deletion took the decoded segment

**Found by** an independent test of feeds, which followed the changelog. It deleted `Women\'s shoes` from a file, loaded the export again as `Women's shoes`, and repeated the deletion. The good segment went. `revert` did the same.

**Cause.** An escape was decoded unless the ID as written had pairs now, and the first deletion had ended that.

**Fix.** For a change, the ID has two readings if the cluster ever had both, and is then refused. Questions still go by the segments that exist.

**Test.** `CommandsTest.aDatabasesSpellingInAListStandsForItsSegmentUnlessBothExist`, which used to require the second deletion.
