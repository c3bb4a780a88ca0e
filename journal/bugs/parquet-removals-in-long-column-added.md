# Parquet rows that say unsubscribed were added, depending on the writer

**Found by** an independent test of clients and connectors.

**How it showed.** A column held `opt_in_confirmed` and `unsubscribed`. From pyarrow the file was refused, and from fastparquet all its rows were added.

**Cause.** To save time, another column was read only if it took at most 16 bytes a row, which depends on its other values and on whether it has a dictionary.

**Fix.** Every column of text is read, as in CSV. `ParquetOthers` takes one at a time, before the IDs, so that a wide file needs no more memory.

**Cost.** A file with much other text takes longer, unless `--ignore-column` names it.

**Test.** `ParquetTest.removalAmongLongerWordsIsRefused`.

**Failed try.** An independent test of the fix found that reading every column exhausted the heap, as fastparquet writes a gigabyte of text as one page, and that a Brotli column refused the file.
A column that averages over 64 bytes a value is passed over with a note in those cases, so a removal in it goes unseen. A shorter one is read, or refused by name. A Snappy page cannot be
unpacked in parts with our library. Test: `ParquetTest.longTextInPagesTooLargeForTheHeapIsPassedOverWithANote`. Expected to fail: `removalInLongTextIsRefusedWhateverThePageSize`.
