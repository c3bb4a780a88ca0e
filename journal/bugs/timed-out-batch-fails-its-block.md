# A batch that had timed out failed the others of its block

**Found by** an independent test of the core. No release had it.

**How it showed.** One of three log nodes was paused for 36 s. Once it was back, batches that still had time got 503 with a `NullPointerException`.

**Cause.** The [check of a waiting change's token](revoked-tokens-requests-go-on.md) read the header of a request that had been answered, and that Jetty had recycled.

**Fix.** The header is read once, and later checks touch nothing of the request. One that has been answered is not checked at all. This costs nothing.

**Test.** `RevocationTest.theLogMayAskAfterASenderWhoseRequestHasEnded`.
