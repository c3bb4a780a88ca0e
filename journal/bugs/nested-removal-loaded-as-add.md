# A removal in a nested field was loaded as an add

**Found by** an independent test with files modelled on public bug reports.

**How it showed.** `{"segment": "a", "household": "h2", "meta": {"op": "remove"}}` added the pair. The same field at the top level was refused.

**Cause.** `OtherColumns` saw only top-level names and text.

**Fix.** It holds nested names and words to the same rules. The same mistake was in Parquet's structs, lists and maps, in flattened names such as `meta.op`, and
in cells that hold JSON as text, and all are covered. `--ignore-column` takes the column or the field's path.

**Cost.** Nested values are parsed where they were skipped, and a file with a harmless nested `action` needs `--ignore-column`.

**Tests.** `removalInANestedFieldIsRefused` in `LoaderTest` and `ParquetTest`, and `LoaderTest.nestedRemovalInCsvIsRefused`.

**Failed try.** An independent test of the fix found that only quoted words were seen, so DuckDB's `{'status': unsubscribed}` and Athena's `{op=remove}` passed in CSV. Bare names and
words are checked too, but not those inside quoted text. Test: `TextTest.removalWithoutQuotesInANestedCellIsRefused`.
