# Text was refused as a tar archive

**Found by** an independent test of clients and connectors.

**How it showed.** A CSV with `Neustar > Auto` at the wrong byte was refused as a tar archive, and no option helped.

**Cause.** `ustar` and one space counted as tar's magic. A list of households that starts with `PAR1` was taken for Parquet in the same way.

**Fix.** Tar's magic must have its zero byte, and Parquet's must not go on as text. The other formats' magic has bytes that text lacks, or is no likely start of an ID. It costs nothing.

**Test.** `TextTest.textThatSpellsAnotherFormatsMagicLoads`.
