# Printed lists and prefixed digests were loaded as IDs

**Found by** an independent test of the loader, as a lead, and shown on a real node.

**How it showed.** Python's `set()` and R's `character(0)` in a column of lists became segments. One digest written bare, as `0x…` in both cases and as `\x…` counted as four households, and an erasure of one left the others.

**Cause.** `IdRules` knew neither form.

**Fix.** Both are refused, by the loader and the gateway, like other IDs that a tool has changed. In a column of lists, `set()` is an empty list, since Python's other sets are read there.
Holding prefixed digests only to the rule on case was dropped: they would still count apart from bare ones. Removing the prefix would part them from what is stored with it.

**Cost.** A cluster whose households all have the prefix needs `--verbatim-ids` or `verbatim_ids=true`.

**Tests.** `IdRulesTest.eachKindOfArtifactIsFound` and `TextTest.ordinaryFilesReadAlike`.
