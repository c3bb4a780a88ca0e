# Some input is misread with no sign of it

**Found by** a reading of the manual and the journal.

**How it showed.** Rows marked `chg=D`, text cut at a line's end, a flipped bit in Parquet, swapped columns, `promo/day=1` as a partition and headers with the shape of IDs all loaded. Tests asserted that they did.

**Cause.** Some had a sign that nothing looked at. The others are byte for byte a sound export of other pairs, so a reader that refuses them refuses that export too.

**Fix.** These are refused now: [codes of changes](ended-rows-under-usual-names.md); a yes or no under a name with no subject, such as `flag`; a last line with a trailer's label, such as `TRL999`; a row of two columns' names, such as `audience,subscriber`; and many new segments that are addresses or digests, beside households that are names.

**No fix is possible** for the rest. Their tests assert the promise, and are expected to fail.

| the mistake | the sound export with the same bytes |
|---|---|
| Text cut at a line's end | A shorter export |
| A flipped bit in Parquet with no checksum | An export with that other ID |
| The header `0` above `1` and `2` | Households that are numbered from 0 |
| `h-1,cars` with swapped columns | The segment `h-1`, with the household `cars` |
| `segment=promo/day=1` for the ID `promo/day=1` | The segment `promo`, partitioned by day, as every such writer lays it out |

Refusing every column of 0 and 1 was rejected, since attributes such as `homeowner` are common. So was asking for `_SUCCESS` beside Spark's parts, since sound copies often lack it.

**Tests.** Those marked `@ExpectedToFail` in `DamagedFilesTest`, `StrayLinesTest`, `FolderTest` and `MistakesTest`, their neighbours, and `ExportsTest.rowsThatAnUnusualFlagEndsAreNoAdds`.
