# A leader that died just after a checkpoint never rejoined

**How it showed.** Once the others had purged their log up to its checkpoint, it stayed `catching up`, and two more failures then halted the catalog.

**Cause.** Ratis 3.3.0 sends a follower whose next index is the leader's first a notice of a checkpoint in place of entries. The follower has that checkpoint, and so it repeats (RATIS-2500).

**Fix.** Ratis 3.3.1. `ratis-metrics-default`, a plug-in, was not found at that version and stays at 3.3.0. None of the 30 commits between the tags replaces a workaround of ours, so all stay.

**What the upgrade broke.** 3.3.1 also stores the first voters in `raft-meta.bootstrap`, with no checksum (RATIS-2661). With that file damaged, a voter started over twice a second for good.
It was found by reading the commits, and no test had it. The file is now deleted at every start, like `raft-meta.conf`.

**Tests.** `CatalogFaultTest.aLeaderThatDiedJustAfterACheckpointRejoinsOnceTheOthersHavePurgedUpToIt` times out after 60 s on 3.3.0, and takes 6 s on 3.3.1. `CatalogDamageTest.aSittingLeaderRepairsEachKindOfDamage` has the new file.
