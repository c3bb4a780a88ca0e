# Four more incomplete exports replaced their segments

**Found by** an independent test of the fixes to commits and connectors. The last came from a review.

**How it showed.** `--replace` exited with 0, and an eighth or a quarter of a segment was gone.

| export | cause | fix |
|---|---|---|
| A job was appending, beside yesterday's `_SUCCESS` | Any `_SUCCESS` excused `_temporary`. | It excuses no file that is over a minute newer. S3's listings now keep their times. |
| `bucket=1` lacked the `part-00002` that `bucket=0` had | The partitions' numbers were pooled. | Gaps between each partition's own numbers are judged too. |
| A flat copy of `1/pa.csv` and `11/pa.csv` | One address ended with the other, so they passed for one part. | They must match from a `/`. |
| A manifest such as `["part-0.csv", "part-1.csv"]`, with a part missing | Only objects and arrays of objects counted as JSON, so it was skipped with a note. | Arrays of strings count too. |

**Options that lost.** Comparing the times exactly would refuse a finished job whose spare task wrote a moment longer, and any copy that took `_SUCCESS` first. Counting each partition from 1 would find gaps wherever partitions share one series.

**Limits.** A copy that takes over a minute between `_SUCCESS` and a finished job's leftovers is refused until they are deleted.

**Tests.** `ReplacerTest.aGapInOnePartitionIsNotFilledByAnothersPart`, and three in `FolderTest`. A copy that has lost its times was [dealt with later](failed-parts-replace-segments.md).
