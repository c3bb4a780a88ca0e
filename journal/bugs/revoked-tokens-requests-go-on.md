# A revoked token's waiting requests were still carried out

**Found by** an independent test of teams' tokens.

**How it showed.** With the shard node paused, a team's deletion, search and batches waited in a gateway. The token was revoked. Up to 10 s later they were committed or answered.

**Cause.** The token was last checked when the body had been read, and every wait comes after that. [The earlier fix](revoked-token-holds-request-open.md) called this a design, but the manual promised otherwise.

**Fix.** Waits and commits already asked whether the sender had gone, and a sender whose token has ended now counts as gone. A query's token is checked while it runs, and before it is answered. That covers expiry too, and needs no new format.

A gateway can still be paused between its check and the commit. So from format level 8 a request names its token, and the catalog refuses it in the log's own order.

**Option that lost.** Refusing the whole command for a revoked token. A repeat of a commit that had succeeded would then be refused, and the other requests in its block saved twice.

**Cost.** 76 bytes in the catalog's log for each change by an issued token. A gateway with such requests reads the catalog once a second, so an answer that is ready during an election now waits for its end.

**Tests.** `RevocationTest` and `BearerTest`.
