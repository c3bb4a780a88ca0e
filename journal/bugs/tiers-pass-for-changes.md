# Tiers A and D passed for adds and deletions

**Found by** an independent test of the fixes to loads.

**How it showed.** An export with the partitions `tier=A` and `tier=D` was refused. 0.7.0 loaded it.

**Cause.** Letters were judged over all the parts, whatever their column's name.

**Fix.** A name such as `tier`, `grade` or `party` says that its letters are no changes. Refusing only names such as `type` was rejected, since logs of changes have names without number.

**Test.** `ExportsTest.codesAreJudgedOverAllThePartsOfAnExport`.
