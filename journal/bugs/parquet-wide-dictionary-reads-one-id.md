# A valid Parquet file loaded every row as one ID

**Found by** an independent test of clients and connectors, with a categorical column that pandas wrote through fastparquet.

**How it showed.** With 32,767 distinct values or more, every cell was read as the dictionary's first value, and the command succeeded.
`load --replace` cut four segments of 10,000 households to one each.

**Cause.** Such a column has dictionary indices that are 32 bits wide. Hardwood 1.0.1 masks them with `(1 << bitWidth) - 1`, which is 0 in Java.

**Fix.** The loader decodes with `parquet-column`, from the format's own Java implementation. Hardwood had no newer release, its decoder cannot be
replaced from outside, and this was its fifth fault here (see also [the nested field](parquet-nested-field-read-for-id.md),
[the empty row group](parquet-empty-row-group-refused.md), and two in [loading](../loading.md)). `parquet-hadoop` was passed over, as it needs
Hadoop's classes and holds a row group in memory. So `ParquetFile` reads the footer and `ParquetPages` the pages, with the library's own structures, and
the library decodes levels and values.

**Checked besides.** Each column of the files in `apache/parquet-testing` was compared with pyarrow: 196 were equal, none differed, and the rest were
refused by the rules on IDs, or were damaged or encrypted.
533 random inputs from pyarrow, DuckDB, Polars and fastparquet gave exactly the pairs that were written. They varied codecs, encodings, page versions,
lists, nested namesakes and empty row groups, and 194 were several files joined.

**Cost.** Checking 10M pairs of Snappy Parquet took 10.8 s of CPU where it took 8.6 s, on a busy machine. Decoding runs on the reading thread, and holds one page of each column.

**Test.** `ParquetTest.dictionaryIndicesMayHaveAnyWidth`.
