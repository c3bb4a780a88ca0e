# Rotated logs were applied newest first

**Found by** an independent test with files as loggers write them. A folder had `changes.1.csv.gz` to `changes.3.csv.gz`, of which 3 was the oldest. With `--op-column`, every household that had left was back.

**Cause.** Any counter was taken to rise with time.

**Fix.** `Rotation` looks for a second reading, and the folder is then refused. The user names the files, which always decides.

- The names are those of rotation: an unpadded number after a point, unless it counts within a date of its own name, or is Dask's `part.0`.
- The files' times go back by an hour at any step, as in a circle of logs.
- They go back at every step, and by more than parts that are written together do: a minute in all, or 10 minutes for padded numbers, or 2 s at each step among three files or more.

**Options.** Ordering by the files' times would be wrong after any copy. Refusing for any step back would refuse most of Spark's output, whose parts end in any order. Letting rising times excuse a rotated name fails for `cp -r`, which copies in the order of names.

**The first fix was wrong twice,** as an independent test of it showed. A date in any folder of the path excused a rotated name, so `export-2027-01-10/changes.1.csv` was still applied newest first. And it refused Dask's parts, and two parts of a parallel writer that ended 3 s apart, which 0.9.0 had loaded.

**Left.** `changes-1.csv` and `changes-2.csv` from a rotating logger, after a copy that lost their times, have no sign.

**Tests.** `FileOrderTest.aCounterThatMayFallWithTimeIsRefused` and `filesThatWereWrittenOrCopiedTogetherGoByTheirNames`, and `FeedsTest.aFolderWhoseTimesRunAgainstItsNumbersSavesNothing`.
