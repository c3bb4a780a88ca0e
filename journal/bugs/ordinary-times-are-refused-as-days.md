# Ordinary times were refused as days

**Found by** an independent test of feeds: Unix times with a fraction, in text and as Parquet's doubles, and ISO's basic form.

**Cause.** The patterns lacked them, and a double was judged as an ID.

**Fix.** They are read, and so is a JSON number with a fraction.

**Tests.** `FeedsTest.aDateOrATimeGivesItsDayInUtc` and `aJsonNumberWithAFractionIsAUnixTime`.
