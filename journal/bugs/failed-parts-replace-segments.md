# More failed exports replaced their segments

**Found by** an independent test of the clients and connectors, and a review of the known issues.

**How it showed.** `--replace` exited with 0 on each export below.

**Cause.** Each had a sign that nothing looked at.

**Fix.** By case:

| the export | now |
|---|---|
| A list of one word, such as `Forbidden` or `403` | Known failures are refused in any load, and any capitalised word in a replacement. |
| A message below the header | It is judged as one with no header is. |
| A part of no bytes | It is refused where a header was due. Hadoop and Spark do write such parts, so theirs count as a gap, and are refused if pairs are missing too. |
| No `part-00000` | That is a gap, since writers that pad to five digits count from 0, as Redshift does. Taking four digits for that sign refused whole exports from `part-0001`. |
| No last part, but its `.crc` | It is refused. |
| An old `_SUCCESS`, in a copy that has lost its times | A finished job's spare tasks leave only second copies. So a staged part that the export lacks is refused, whatever its time. |

**Failed try.** That also refused a whole export of Spark's that had an empty part and shrank. A `.crc` of eight bytes now shows that the part was written empty (`ReplacerTest.aPartThatItsChecksumShowsToHaveBeenWrittenEmptyIsNoGap`). So does a manifest with every size (`soMayOneWhoseManifestSaysThatThePartIsEmpty`). With neither, a failed copy of a four-part export leaves the same names and bytes, `_SUCCESS` included, against the same segments. Any rule that takes one takes the other and loses a quarter of the pairs. So the refusal stays, and `aWholeExportWithAnEmptyPartAndNoChecksumsMayShrink` is expected to fail.

**No fix is possible** for a last part that leaves no trace. Parts 0 to 2 of four are byte for byte a whole export of three, whose segments shrank by a quarter, and the manual promises to take that. The same holds for `part-1` without `part-0`, since some writers count from 1. `ReplacerTest.anExportThatLacksOnlyItsLastPartIsRefused` is expected to fail.

**Tests.** `FailedExportTest`, `DamagedFilesTest.aPartOfNoBytesOrWithOnlyItsChecksumLeftReplacesNothing`, `ReplacerTest.aFirstPartThatIsMissingOrALastOneOfNoBytesIsAGap` and `FolderTest.aCopyThatHasLostItsTimesIsStillRefusedAsUnfinished`.
