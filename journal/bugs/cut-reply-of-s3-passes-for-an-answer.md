# A broken connection to S3 passed for an answer

**Found by** an independent test of the clients and connectors, with a proxy before MinIO.

**How it showed.** A connection closed 30 bytes into a listing's second page. `--replace-prefix` exited with 0, and emptied the 200 segments that it had missed.
When the look for `_delta_log` broke, a Delta table's partition loaded with its deleted rows.

**Cause.** The JDK takes headers that end early for a whole reply with no body. Amazon's library takes that for an empty page, and its paginator ends where there is no token. `Files.exists` gives false for any failure.

**Fix.** `WholeListings` fails any page that neither says it is the last nor has a token. It is in every client of S3, since backups listed their place in the same way. The look for a table's log takes only "no such key" for a no.

The same mistake was in three more places.

- Keys that may list only the partition got 403 for `_delta_log`, which also passed for a no. The load is now refused with that cause.
- Any error of a `HEAD`, a 503 too, meant "no such object".
- A `HEAD` that is cut within the digits of `Content-Length` gives a smaller size, and the file's start would load as all of it. Nothing in such a reply shows the cut. So the size now comes from a request for the first byte, and headers count only once a byte has followed them.

**Cost.** Keys that are limited to one partition must be widened, or the files named.

**Tests.** `BrokenS3Test` cuts each kind of reply at every byte.
