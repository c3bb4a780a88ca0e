# A flag that was split over parts was ignored

**Found by** an independent test of the clients.

**How it showed.** An export that was partitioned by `type=I` and `type=D`, or sorted by `flag` and cut, loaded its ended rows. `erase` of one partitioned by `consent` erased everyone.

**Cause.** Each file's codes were judged alone, and it had only one.

**Fix.** The values of an export's partitions are judged before its first row. Stored columns are judged together once every part is read, since some parts of grades, such as `A` and `D`, look like changes.

**Limit.** A sorted export that is too large to be checked first fails only after its rows were sent, as one such file does.

**Test.** `ExportsTest.codesAreJudgedOverAllThePartsOfAnExport`.
