# Some input is misread with no sign of it

**Found by** a reading of the manual and the journal.

**How it showed.** Rows marked `chg=D`, text cut at a line's end, a flipped bit in Parquet, swapped columns, `promo/day=1` as a partition and headers with the shape of IDs all loaded. Tests asserted that they did.

**Cause.** All but the first are byte for byte a sound export of other pairs, so a reader that refuses them refuses that export too.

**Fix.** Only [the first](ended-rows-under-usual-names.md) has one. The others' tests again assert the promise, and are expected to fail. Asking for `_SUCCESS` beside Spark's parts was rejected, since sound copies often lack it.

**Tests.** Those marked `@ExpectedToFail` in `DamagedFilesTest`, `StrayLinesTest`, `FolderTest`, `ExportsTest` and `MistakesTest`.
