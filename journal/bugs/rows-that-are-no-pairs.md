# Printed objects, types, subtotals and null marks were saved

**Found by** independent tests of saved files and of the connectors.

**How it showed.** `ObjectId(65a1…)` counted apart from the bare ID. `String,UInt64`, `acme/1 Count,40`, the household `?` and the partition `segment=_NULL_` all loaded.

**Cause.** The rules were lists of words, and any word with a digit passed for a code.

**Fix.** A household that is any name around a value in brackets is refused. So is a first row that is unlike the rest in both columns or names a type, and a row that repeats the segment above with a word and its count of rows. The list of null marks is longer.

**Cost.** Such households need `--verbatim-ids`, over HTTP too.

**Tests.** `IdRulesTest`, `TwoReadingsTest.typesAndSubtotalsAreNoPairs` and `aNullPartitionIsNoSegment`.
