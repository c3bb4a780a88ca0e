# Parquet's removals loaded as adds

**Found by** an independent test of the clients and connectors.

**How it showed.** `-7102` in a list of integers, `delete` in a column of fixed length, a second header and `Total` all loaded, though the same CSV was refused.

**Cause.** The guards looked only at byte arrays of varying length, or only at text files.

**Fix.** Lists of any type are checked, and columns of fixed length are searched. `PairCheck` refuses headers and totals in Parquet and JSON.

**Cost.** Lists of signed hashes need `--verbatim-ids`, as they do in text.

**Tests.** `ParquetTest.removalsHeadersAndTotalsAreRefusedAsInText`, and `aColumnOfFixedLengthIsSearchedForRemovals`, whose file pyarrow wrote with a `binary(8)` column.
