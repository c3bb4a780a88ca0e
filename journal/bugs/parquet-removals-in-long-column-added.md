# Parquet rows that say unsubscribed were added, depending on the writer

**Found by** an independent test of clients and connectors.

**How it showed.** A column held `opt_in_confirmed` and `unsubscribed`. From pyarrow the file was refused, and from fastparquet all its rows were added.

**Cause.** To save time, another column was read only if it took at most 16 bytes a row, which depends on its other values and on whether it has a dictionary.

**Fix.** Every column of text is read, as in CSV. `ParquetOthers` takes one at a time, before the IDs, so that a wide file needs no more memory.

**Cost.** A file with much other text takes longer, unless `--ignore-column` names it.

**Test.** `ParquetTest.removalAmongLongerWordsIsRefused`.

**Failed try.** An independent test of the fix found that reading every column exhausted the heap, as fastparquet writes a gigabyte of text as one page, and that a Brotli column refused the file.
Such a column of long text was then passed over with a note, so its removals were added after all.

A Snappy page cannot be unpacked in parts with our library, but it can be unpacked outside the heap. `PageMemory` keeps large pages there, two at a time and a dictionary, and Brotli has Google's decoder. A column
that still cannot be read, as with LZO, refuses the file by name. That costs memory outside the heap of a few times the largest page, and one more library. Test: `ParquetTest.removalInLongTextIsRefusedWhateverThePageSize`, with every codec.
