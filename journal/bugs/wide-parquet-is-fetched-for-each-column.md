# A wide Parquet file was fetched from S3 once for each column of text

**Found by** an independent test of the clients and connectors.

**How it showed.** One check of a file of 166 MiB with 30 other columns fetched 5,103 MiB.

**Cause.** Other columns are searched for signs of removals, and each was read through all row groups. Every read fetched 6.4 MiB ahead, however short its chunk was.

**Fix.** The search ends each row group before the next. A reader that begins in the middle of an object is fetched ahead only as far as it has read in a row.
The IDs are still read in a pass of their own, so that a file which marks removals sends no row. The same check now fetches 331 MiB.

**Test.** `ParquetTest.otherColumnsAreSearchedInOnePassThroughTheFile`.
