# `describe` saved a database's escapes beside a size

**Found by** an independent test of feeds. A TSV with `segment`, `size` and `name` saved `Women\'s shoes` with its backslash.

**Cause.** Such a header passed for the output of `segments --csv`, in which a backslash is meant.

**Fix.** That command writes no tabs, so a TSV gets no such trust.

**Test.** `RateCardTest.aDatabasesEscapesAreRefusedUnlessTheyAreMeant`.
