# `status` and the alerts were silent while changes were refused

**Found by** independent tests of an operator's week and of upkeep.

| what showed | cause | fix | test |
|---|---|---|---|
| With two of four log nodes dead, `status` named only the nodes. | Only the gauge asked whether log nodes were lacking. | `status` asks too, and gives the remedy. | `ClusterStatesTest.theStatusSaysThatChangesAreRefusedForLackOfLogNodes` |
| While the voters' dates differed, batches under a rule got 503, and `status` had no warning. | It passed over the vote's refusal. | It repeats that refusal, if the voters that answer show several dates. | `DateJumpTest.theStatusSaysWhenTheVotersDatesDiffer` |
| After a restore, erasures were saved nowhere, and `reach_erasures_unsaved` was 0. | It counted only the listed places. | It counts every erasure until a restored cluster has had a place. | `ErasureAfterBackupIT.aRestoreKeepsOutAHouseholdThatWasErasedAfterTheLastBackup` |
| `check` found no damage in a flipped `index.spare`. | Nothing read that file. | It is checked, unless a crash has left it empty. | `FormatsTest.damageToTheSpareIndexIsFoundUntilTheStoreIsOpened` |

**Left.** `ReachBackupOld` cannot fire before a cluster's first backup, also after a restore. Differing dates raise no alert of their own.
