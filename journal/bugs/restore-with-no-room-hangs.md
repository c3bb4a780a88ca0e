# A restore that had no room hung

**Found by** an independent test of backups.

**How it showed.** 45M households were restored into one node with the default heap. The command showed `1 of 2 saved shard groups are loaded`, and had not ended after 16 minutes. Nothing was lost.

**Cause.** The refusal was a 503. Each block was tried again in silence for five minutes, and each group twelve times.

**Fix.** The refusal is final for a restore, and says what to do. Nothing else changes a cluster that is being restored, so only an operator can make room. A repeat goes on with the groups that are left.

**Cost.** None.

**Test.** `ConfirmationTest.aRestoreThatHasNoRoomIsNotTriedAgain`.
