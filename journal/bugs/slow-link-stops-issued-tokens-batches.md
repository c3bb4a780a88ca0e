# On a slow link, nearly all batches of issued tokens were refused

**Found by** an independent test of the core. No release had it.

**How it showed.** With a gateway's calls 1.1 s late, over 90% of a producer's batches got 503. Those of the founding token were all saved.

**Cause.** The log [checked each waiting change's token](revoked-tokens-requests-go-on.md) in turn. Tokens are trusted for a second from the start of a read, so each check made a read of its own.

**Fix.** The log's question goes by the known tokens, and never blocks. From format level 8 the catalog checks the token anyway. Below that, the log reads the catalog once for a whole block, if the tokens are old.

**Option that lost.** Trusting a read for a second from its end. A slow read would then let a revoked token outlive its second.

**Cost.** Below level 8, in a cluster that has issued tokens, the founding token's blocks also make that read, at most once a second on a quick link.

**Test.** `RevocationTest.theLogsQuestionAfterEachSenderReadsNothing`.
