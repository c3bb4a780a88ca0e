# A stray copy of the level's file stopped a node

**Found by** an independent test of disks, by reading.

**How it showed.** With `level-7.bak` beside `level-7`, reading the level threw `NumberFormatException`. A node does that first of all.

**Cause.** Every name with the prefix was taken for a level.

**Fix.** Only numbers count. **Cost.** None.

**Test.** `LevelFileTest`, which failed without the fix.
