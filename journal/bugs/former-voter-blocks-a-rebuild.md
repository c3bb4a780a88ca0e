# A former voter blocked a rebuild

**Found by** an independent test of 0.8.0's fixes, one of which had caused it. No release had it.

**How it showed.** A store had held a vote, and passed it to a node that was now gone. With every `data/` empty and the voters' `members/` deleted, `init` waited for the gone node.

**Cause.** The store offered the set of voters in its own `members/`.

**Fix.** A node that is neither in that set nor a founding voter offers none.

**Cost.** None.

**Test.** `CommitMarkTest.aNodeThatHeldAVoteForAWhileNamesNoVotersForARebuild`.
