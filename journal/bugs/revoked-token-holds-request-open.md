# A revoked token worked for as long as it held a request open

**Found by** an independent test of the operator's tools.

**How it showed.** Three requests sent their headers, and their bodies 70 s after the token was revoked. They made a new operator's token, deleted a segment and saved a batch.

**Cause.** The token was checked once, before the body, and nothing limits the time of an upload.

**Fix.** `Exchange` checks the token again before the first step that follows a read of the body. Every step takes its deadline from there, so no route can leave the check out. It comes before any effect, so a 401 still means that nothing was saved.

A new token would outlive its maker, so for that one request the catalog decides. The maker is checked on the view that the command names, and a revocation changes the view.

**Option that lost.** Checking at the end of the read, where a query's own `timeout_ms` is not yet known. A query could then have waited longer than it asked to.

**What remains by design.** A request that had wholly arrived while its token was valid runs to its end. That was [a mistake](revoked-tokens-requests-go-on.md).

**Cost.** A second look-up of the token. After an upload of over a second, a read of the catalog that requests share.

**Test.** `RevocationTest`, for every kind of request with a body.
