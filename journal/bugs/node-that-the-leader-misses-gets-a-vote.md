# A node that was cut off from the leader was given a vote

**Found by** reading, after [heartbeats got detours](every-voter-misses-a-node.md).

**How it showed.** Each of three voters was cut off from another node. `voter add` of the one that the leader missed got 202, where a node that is down gets 409.

**Cause.** The guard took a node that counts as alive for one that Raft can reach. But a heartbeat may be passed on by a voter or a deputy, and Raft's calls are not.

**Fix.** Before a change begins, the leader pings the joining node itself, for up to 2 s (`LeaderLinks`). A change that is under way can be repeated or taken back as before.
On real nodes the same case got 409, also at the cut node's own gateway. Asked 3 s after the cut ended, the change went through.

**Wrong guess.** We feared for the majority. In the one run on real nodes the old build did seat the fourth voter, and saved a batch after another was killed. So only the missing refusal was shown.

**Limits.** It begins at level 8, as detours do. Links to the followers are not checked, and a link may break after the check.

**Cost.** One more call for each change.

**Test.** `MembershipTest.aNodeThatTheLeaderMissesGetsNoVote`.
