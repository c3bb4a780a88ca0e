# A Hudi partition and a Databricks export loaded their stale parts

**Found by** an independent test of the loader, as leads beside [the Hive table](hive-table-loads-overwritten-rows.md).

**How it showed.** On folders that were laid out by hand, as those programs' documents describe. Neither program was run. Parts that had been overwritten, or never committed, loaded with the rest.

**Cause.** A partition was traced to its table only through names with `=`. Databricks' `_started_` and `_committed_` marks were skipped as hidden.

**Fix.** Hudi's `.hoodie_partition_metadata` marks a table too. `DatabricksCommits` refuses a part that is not committed, is overwritten or is missing. A clean export loads, so the marks alone are no reason to refuse.

**Failed try.** An independent test of the fix found a clean export refused, since a vacuum lists old marks as removed. Marks are passed over now, and so are hidden folders.

**Left.** A failed Spark job that leaves parts with no mark at all looks like any folder of files.

**Cost.** Each `_committed_` file is read once.

**Tests.** `LoaderTest.partitionOfAHudiTableIsRefusedWhateverItsName` and `folderMustMatchItsDatabricksCommits`. Both load the stale part without the fix.
