# A voter that was still joining counted in the vote on the date

**Found by** a reading of the code that counts voters.

**How it showed.** With three voters, one dead and its successor not yet running, the two others were no majority of four. There was then no date, though the catalog served.
With four voters and a fifth joining, half of the four and the newcomer could set the date.

**Cause.** `DateVote` counted every node that must run a voter.

**Fix.** It counts the seated voters. This costs nothing.

**Test.** `DateVoteTest.aJoiningVoterThatIsDownIsNoSecondFailure`.
