# A cut CSV or a flipped bit in Parquet made a replacement drop households

Fixed wherever the file shows a sign, and open where it shows none.

**Found by** the project's own records, and shown on real nodes by an independent test of the known losses.

**How it showed.** A CSV that ended inside row 400 of 1,000 left its segment with 400 households, one of them invented. A bit flipped in a Parquet dictionary
turned `acme/auto/1` into `acme/auto/3`, whose 5,000 households were replaced. Both commands succeeded.

**Cause.** The signs that the files did carry were not looked at.

**Fix.** With `--replace`, delimited text must end in a line end, unless `--unended-line` is given. A load that [only adds](cut-list-takes-out-a-bystander.md) takes such a line, as many programs write it.
Parquet's text and signed integers must lie within the footer's least and greatest value, unless `--ignore-statistics` is given. Its row counts must
agree between the footer, each row group and each column. JSON Lines, gzip, zstd and Parquet show a cut by themselves.

A second look at the argument below found one sign that was unused. Digests and most other IDs have one length. So any load refuses a last line that has no line end, if it ends in a household that is
shorter than the 100 or more before it, which all agree (`anyLoadRefusesALastIdThatIsUnendedAndShorterThanAllOthers`). The row is withheld even from a large load.
An independent test of the loader found another: a gzip, zstd or Parquet part of no bytes was skipped as empty. A replacement refuses it (`replacementPassesOverNoFileThatHasNoBytes`).

**What cannot be closed.** Text that is cut at a line's end is byte for byte a valid shorter export. A flip that stays within the bounds, in Parquet without
checksums, gives a file that its writer could have written. No reader can refuse these without refusing valid files. Three ways were weighed and dropped:

- A limit on how far a segment may shrink refuses real refreshes, such as the one that puts a bad file right, and misses a small cut.
- Requiring page checksums refuses what pyarrow, DuckDB and Polars write by default.
- Unsigned, decimal and UUID bounds, and the older `min` and `max`, are not used, because writers have ordered them in different ways.

With page checksums, each of a small file's 5,960 bits was flipped in turn. One flip changed the pairs unseen: it made the column required in the footer, which has no checksum.

**Cost.** A replacement from a file with no final line end needs the option.

**Tests.** `DamagedFilesTest.replacementRefusesTextThatIsCutInsideItsLastLine`, and `ParquetTest.valueOutsideTheStatedBoundsSavesNothing` and
`damagedCountOfRowsDropsNone`. Expected to fail: `DamagedFilesTest.replacementRefusesTextThatIsCutAtALineEnd` and `replacementRefusesParquetWithAFlippedBitInsideItsBounds`.
