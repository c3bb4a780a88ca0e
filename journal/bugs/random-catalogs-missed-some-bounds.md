# The random catalogs did not hit every bound

**Found by** counting which of the planner's branches `ScaledBoundsTest` takes. Its usual seeds never restarted for a long column, never grew a sample past
one shortlist, and never set a long pick aside. Only `CutListTest`'s fixed cases did.

**Fix.** `BlockCatalog` aims at those bounds, and hits them in four of its first 16 seeds. `TieCatalog` adds near ties.

**Result.** A run of 1,080 more catalogs found no fault.

**Cost.** None in the product, as only tests were added. `ScaledBoundsTest` runs 136 catalogs in all, in about 45 s on one core.

**Not hit.** No random catalog cut every rival off a full shortlist. The bounds of 40 turns, 512 MiB and 4M segments in a row are not scaled, and `LimitsTest` has the last two.
