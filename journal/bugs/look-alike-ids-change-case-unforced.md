# The case of stored IDs changed with no `--force`

**Found by** an independent test of the core.

**How it showed.** UUIDs with a suffix, of 40 characters, were loaded. `digests --length 40 --case upper` was accepted. The same IDs then counted twice, and their removal removed nobody.

**Cause.** Listing a length meant both that its hash is allowed and that its case is in use. Such IDs must not do the first, so they did neither.

**Fix.** The catalog notes their lengths apart, and backups carry them.

**Cost.** One field, at level 8. IDs that 0.7.0 stored are noted only when one like them is added again.

**Test.** `DigestCaseTest.theCaseOfIdsThatAreOnlyAsLongAsAHashIsInUseToo`.
