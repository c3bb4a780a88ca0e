# Voters that were added after an accepted loss waited for the gone nodes

**Found by** a reading of [the fix for the first voters](accepted-loss-awaits-gone-nodes-again.md), and then shown on real nodes.

**How it showed.** Three of eight log nodes were gone and not drained, and the loss was accepted. Two of the three voters were then replaced, and all nodes restarted. The new voters waited for the three, and nothing was answered.

**Cause.** The gone nodes were announced once, to the voters of that moment. A voter whose disk was emptied later lacked them too.

**Fix.** At its start, and after each change of voters, a voter asks the others which nodes they keep as gone, and takes over those that most voters name.
0.7.0 refuses the call, which counts as silence, so this needs no format level.

**Option that lost.** Having each voter repeat its list. One that was down while a node was back would spread that it is gone, and a new era would then do without that node's marks.

**Cost.** One call to each voter, repeated twice a second until most have answered.

**Test.** `CommitMarkTest.aVoterThatMissedTheLossTakesOverTheGoneNodesThatMostVotersKeep`.
