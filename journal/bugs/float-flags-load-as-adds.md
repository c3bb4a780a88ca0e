# A flag of `1.0` and `0.0` loaded as adds

**Found by** an independent test of the fixes to loads.

**How it showed.** A column `flag` of 1 and 0 was refused, but once pandas had made floats of it, every row was added.

**Cause.** Only single characters counted as codes, and Parquet's floats were never read.

**Fix.** A flag or sign loses a fraction of zeros before it is judged, and `NaN` is a gap. Parquet's floats are read under those names.

**Tests.** `DamagedFilesTest.aFlagThatIsWrittenAsAFloatIsRefusedAndAScoreIsNot` and `parquetWithRowsThatAreNoAddsIsRefused`.
