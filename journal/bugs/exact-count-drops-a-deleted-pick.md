# The page's exact count of a saved plan left out a pick

**Found by** an independent test of the page, by reading.

**How it showed.** A pick was deleted after its plan had been opened. "Count exactly" then counted the others alone, on the snapshot that still had it.

**Cause.** The picks were looked up in the newest data.

**Fix.** They are looked up on the snapshot that is counted.

**Test.** `PageIT.anExactCountOfASavedPlanKeepsAPickThatWasDeletedAfterItsSnapshot`.
