# An erasure missed households behind an apostrophe

**Found by** an independent test of files as users save them.

**How it showed.** An export put `'` before each cell that starts with `+`. `erase` exited with 0, and 13 of 1,000 Base64 digests kept their pairs. Phone numbers counted twice.

**Cause.** `IdRules` knew a lone apostrophe only before digits.

**Fix.** A household of one word that starts with an apostrophe is refused, and so is a segment that has one before `+`, `-`, `=` or `@`. Rules may now be stricter for households, since people name segments such as `'90s`. Dropping the apostrophe was rejected: a cluster may hold the guarded spelling.

**Cost.** Such IDs need `--verbatim-ids`, over HTTP too.

**Tests.** `IdRulesTest.whatExportersPutAroundAHouseholdOrInItsPlaceIsFound`.
