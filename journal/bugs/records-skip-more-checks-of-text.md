# Parquet and JSON still loaded rows that text refuses

**Found by** two independent tests of the earlier fixes.

**How it showed.** Subtotals, a row of types, a second header and a decimal `sign` of -1 loaded from Parquet. In any format, so did a whole column of IDs with dates, and rows that said `revoke`, which 0.7.0 refused.

**Cause.** Those checks lay in the reader of text, and `revoke` was lost when its list became a pattern.

**Fix.** The checks that need no sample are now shared by all formats. A test has every word that 0.7.0 refused.

**Tests.** `DamagedFilesTest.parquetWithRowsThatAreNoAddsIsRefused` and `ExportsTest.everyWordForARemovalIsRefused`.
