# A folder's data file was skipped for its name

**Found by** an independent test with files modelled on public bug reports.

**How it showed.** Beside a file with a usual name, `part-00008-….c000` and `pairs.csv.1` got a note and exit code 0. With `--replace`, their households
were dropped. The same held for rows in `pairs.json` or `pairs.dat`.

**Cause.** `Folder` knew data by a list of names, and took everything else for a description.

**Fix.** Spark's `.c000` parts are loaded. Any other file is skipped only if `StrayFile` finds no sign of pairs in its name or its first bytes, and otherwise the
load is refused by name. Loading such files was considered and dropped: `pairs.csv.1` may be yesterday's export, it sorts after the newer file, which
matters with an op column, and a `schema.json` can look like one row.

**Cost.** A folder with a workbook, an archive or a rotated export beside its data is refused until that is moved, or the files are named.

**Tests.** `LoaderTest.partsOfAHiveTableAreLoaded`, `fileThatMayHoldPairsIsNeverSkippedForItsName` and `descriptionsAndOldCopiesAreSkipped`.

**Failed try.** An independent test of the fix found good folders refused for Athena's `.csv.metadata`, a `.done` that holds a count, or a `schema.json` with the columns as keys. They are
skipped with a note. A `.done` of several lines is still refused, as some tools rename the data so. Test: `LoaderTest.whatAnExportWritesBesideItsDataIsSkipped`.
