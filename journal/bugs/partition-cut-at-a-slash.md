# A partition's value was cut at an unescaped slash

**Found by** an independent test of the loader.

**How it showed.** `segment=acme/auto/1/` from pyarrow 9, and `segment=demo/age=25-34/` from fastparquet, loaded as `acme` and `demo`. `--replace` then overwrote those segments, and exited with 0.

**Cause.** [The first fix](folder-misread-by-its-names.md) went by fastparquet's file names, and took every folder with `=` for a partition.

**Fix.** `Partitions` doubts any plain folder below an ID's partition, apart from a date or Hive's own subfolder. Where a file's footer lists its partition columns, any other folder is doubted. Joining the folders would load fastparquet's files, but merge nothing rightly for those who keep subfolders.

An ID with both `/` and `=` is the same input as a second partition. So that is doubted too, unless it is one by time or number, the load reads it or its user names it, or the writer is seen to escape: by a `%2F` in the ID, or by
Spark's and Hive's file names. Comparing the files' paths with each other was dropped, since `demo/age=25` beside `demo/age=35` agree.

**What is left.** An ID such as `promo/day=1`, from a writer that neither escapes nor lists its partitions, is the same input as the usual partition by day (`aPartitionByTimeMayBeMoreOfAValue`, expected to fail).

**Cost.** Those who keep other subfolders below a partition need `--partition-subfolders`. So may those with a partition such as `country=us` there.

**Tests.** `AmbiguousNamesTest`, and `ParquetTest.partitionThatFastparquetDidNotDeclareMayBePartOfAnId`.

**Failed try.** An independent test of the fix found that `20011905` and `20270107/55/66` passed for dates. The month and the time of day must be possible.
