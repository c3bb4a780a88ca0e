# A database's backslash escapes became part of the IDs

**How it showed.** ClickHouse's TSV writes `o'hara` as `o\'hara`. An erasure of 100 such addresses left the 10 with an apostrophe, and exited with 0. `--replace` made a second segment, and `describe` saved such names.

**Cause.** Text is read as CSV, which has no escapes, and only a backslash at an ID's end was refused.

**Fix.** `Escapes` knows the escapes that ClickHouse, PostgreSQL and MySQL write. In delimited text, an ID or name that has one is refused with that cause. In a list of segments the cluster can tell what is meant, so the line is decoded.

**Options that lost.**

- Decoding always would turn a true `CORP\tom` into an ID with a tab, and nothing in a file says which it is.
- A rule in `IdRules` would also have held for JSON, Parquet and HTTP. A backslash has only one reading there, so it would have stopped sound feeds.

**Tests.** `EscapesTest`, `RateCardTest.aDatabasesEscapesAreRefusedUnlessTheyAreMeant` and `CommandsTest.aDatabasesSpellingInAListStandsForItsSegmentUnlessBothExist`.
