# With two of four nodes gone, plans stopped and no command got the data out

**Found by** an independent test of the runbook, and in part by `ThreeVotersIT`, which was then narrowed. Three voters among four nodes lost two machines during ingest. Plans were refused, and added nodes did not bring ingest back. The runbook's last remedy, a backup, timed out waiting for a commit mark.

**Cause.** The two voters that were left had committed a snapshot that could not be marked on three nodes. Plans and backups took only the newest. The notice of the added nodes needed a third earlier node, and nothing could stand in for it.

**Fix.** [The design](../two-of-four.md) has the options.

- Before a snapshot is acknowledged or shown, two voters are told that it is marked. Plans, counts, searches and backups go back to the newest such snapshot while no later one can be marked.
- An operator can say that a node's process has stopped, with the file `data/catalog/stopped-NODE` on a voter. It then counts as a machine with an empty disk, for a notice and in a recovery, and the cluster goes on in place.

A backup does not go back past an erasure, even one that was never acknowledged, since its place would be noted to have it. The file is the way out then.

**Cost.** With three voters among exactly four nodes, each mark takes one more round of calls, with no disk. An answer that goes back is worked out twice. If the two nodes are cut off and not dead, the first answers wait about 6 s, until a mark has timed out. An answer whose snapshot came from a shard reads the catalog once more, in any cluster of several voters.

**Tests.** `NewestMarkedTest`, `MarksAfterAChangeTest.aNodeThatHasStoppedStandsInForOneOfTheThreeButNeverForTwo`, and `ThreeVotersIT.twoOfFourAnswerAndBackUpAndAnOperatorBringsIngestBack`. `anAddedNodeSavesBatchesOnlyOnceThreeEarlierNodesKnowOfIt` counts again where it did before it was narrowed: with no earlier answer, and after the refused batch.
