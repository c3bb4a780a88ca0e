# A node that could not write `members/` took a vote, and never started again

**Found by** an independent test of changes of voters.

**How it showed.** A node with a read-only folder, as a store pod has, was given a vote. The change never ended. After a restart the node exited at every start, even once the vote was taken back.

**Cause.** Nobody asked the node beforehand. At a start it failed on its stored set, before it could hear of a newer one.

**Fix.** The gateway asks the node first, and refuses with 409 and its cause. A node that is only joining or leaving starts without its voter, which follows once the folder can be written.

**Cost.** One call for each change of voters.

**Test.** `MembersFolderIT.aNodeThatCannotWriteItsFolderGetsNoVoteAndOutlivesOneThatItGot`.
