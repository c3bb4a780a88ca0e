# Two damaged copies on full disks waited for each other

**Found by** a reading of the project's own records, and then shown in the simulation.

**How it showed.** Two replicas of a group were damaged, on disks with no room for a second copy. Neither was repaired, and the log was kept for both until ingest stopped.

**Cause.** A node could delete its damaged copy only once two others were verified.

**Fix.** If two holders both lack room and the third is verified, the first by name may delete its copy. The second then has its two verified copies. Until then it stays, and
[can be mended](three-damaged-copies-are-all-lost.md) if the only sound one fails.

**Cost.** One damaged copy fewer to mend from, for the time of a copy.

**Test.** `DiskSpaceTest.twoDamagedReplicasMakeRoomOneAfterTheOther`.
