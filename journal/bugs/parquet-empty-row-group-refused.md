# A Parquet file with an empty row group was refused

**Found by** an independent test of clients and connectors, in 57 of 150 random files from pyarrow.

**How it showed.** `bad Parquet: Failed to fetch metadata for row group 1`, for a valid file.

**Cause.** A row group with no rows has chunks with no data page, which Hardwood 1.0.1 tried to read.

**Fix.** `ParquetFile.groups` leaves out such groups, and `ParquetPages` passes over pages with no values. A group that states no rows but has values is
refused as damaged. It costs nothing.

**Test.** `ParquetTest.emptyRowGroupIsPassedOver`.
