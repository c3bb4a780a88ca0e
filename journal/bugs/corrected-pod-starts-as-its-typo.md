# A pod whose line was corrected started under its old name

**Found by** an independent test of [taking back a line](line-that-never-joined-cannot-be-taken-back.md).

**How it showed.** A new pod's line had a typo in its Service. It was forgotten and corrected, but the pod started as the typo, which nobody could reach. So the set could never grow.

**Cause.** A pod took the blueprint's first node with its name, forgotten or not.

**Fix.** Of several, it takes the first that `cluster.json` still lists.

**Not chosen.** To take the last. A slip in the line of a pod that runs would then rename it at its next start, even after the slip was put right.

**Test.** `PodFolderTest.aPodWhoseLineChangedIsTheNewNodeOnceTheOldIsForgotten`.
