# A finished partition was refused while another was written

**Found by** an independent test of the fixes to commits and connectors.

**How it showed.** `year=2027/month=01/day=08` "has not finished", while `_temporary` held only `year=2027/month=02/day=09`.

**Cause.** [The search for unfinished parts](incomplete-exports-replace-segments.md) compared one level's name, and both have `year=2027`.

**Fix.** It compares the whole path from the folder that has `_temporary`.

**Test.** `FolderTest.aNestedPartitionIsJudgedByItsWholePath`.
