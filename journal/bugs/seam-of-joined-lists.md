# An erasure missed the two households where lists were joined

**Found by** an independent test of files as users save them.

**How it showed.** `cat` joined two lists, of which the first had no last line end. `erase` found 398 of 399, and exited with 0.

**Cause.** Only a short code counted as odd, and a header was sought only in whole cells.

**Fix.** `DoubleLines` refuses a line that is longer than the list's IDs, and splits into one like the line above and one like the line below. It also refuses a line that ends in the header, or has two e-mail addresses. Length alone would refuse a second source of longer IDs, so the reader looks at the next line.

**Cost.** A lone ID of twice the length needs `--mixed-ids`. In a stream, an overlong ID waits for the next line.

**Tests.** `TwoReadingsTest.theSeamOfTwoListsIsNoHousehold`.

**What is left.** Among IDs of many lengths, or of under four characters, two joined ones are a valid ID. The first version judged such lists too, and an independent check found sound cookies refused.
