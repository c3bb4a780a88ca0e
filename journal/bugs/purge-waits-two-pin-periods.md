# A purge could wait for two pin periods

**Found by** a comparison of the manual's pages: the interface promised one pin period, and the store's page described two. `PurgeTimeTest` then showed it.

**Cause.** Changes were deleted a whole generation at a time. A generation of a slow store was ended only when its first snapshot expired, and could be deleted only when its last had.
An erasure near its start so waited for both, as long as other changes kept coming.

**Fix.** When the horizon reaches an erasure inside a generation, the generation is written again from there on (`GenerationCutter`). A reader that still has the old log's name is sent on to the new one.

**Option that lost.** Ending the generation at each erasure. A trickle of erasures would make thousands of generations in a pin period, and any spacing between them would be a delay again.

**Cost.** Up to one memtable is written again for each purge, within the purge's budget.

**Test.** `PurgeTimeTest`.
