# Of Parquet files joined in a pipe, only the first was read

**Found by** an independent test of clients and connectors.

**How it showed.** `cat part-*.parquet | reach erase -` erased 1,000 of 3,000 households, and succeeded.

**Cause.** The last file's footer was taken for that of the whole input, and its offsets point into the first file.

**Fix.** `ParquetFile.allIn` finds each file, from the last to the first, and all are read. No footer states its file's length, and writers may leave bytes
that it does not list, so refusing every gap would refuse valid files. A gap only bounds where the file can begin. Within it the loader looks for the
end of another file, with a footer that parses. Joined gzip, zstd, CSV and JSON Lines were read whole already.

**Cost.** As many bytes are searched as the footer leaves unlisted, which is usually none.

**Tests.** `ParquetTest.filesThatWereJoinedAreAllRead` and `fileThatWasCutAndThenJoinedToAnotherSavesNothing`.
