# A nested Parquet field was read in place of the ID column

**Found by** an independent test of clients and connectors.

**How it showed.** A file had `referrer {household_id}` before `household_id`. `load` saved the referrers, and `erase` erased 1,000 of them for good, and
none of the listed households. A flat column named `household.id` was refused.

**Cause.** The loader asked Hardwood 1.0.1 for a column by its index. Hardwood turned that into a name, and took the first leaf with that name.

**Fix.** With [the change of library](parquet-wide-dictionary-reads-one-id.md), `ParquetField` numbers the leaves, and a chunk is found by that number alone.
The op column and the columns that are watched for removals went through the same call, and are mended with it. JSON Lines takes IDs only from
top-level fields, and was right.

**Cost.** None beyond that change.

**Test.** `ParquetTest.onlyTheTopLevelColumnIsReadWhateverSharesItsName`.
