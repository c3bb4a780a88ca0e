# A load from S3 gave up at one broken connection, and outwaited an outage many times

**Found by** an independent test of the clients and connectors.

**How it showed.** A break in a listing, or in the headers of a range or a `HEAD`, ended the load within seconds, once with a `NullPointerException`. With S3 away, 400 files and `--retry-seconds 5` took 111 s to fail.

**Cause.** Only the bodies of objects were retried, and each block had a deadline of its own.

**Fix.** Every request of a load goes through one `Patience`. It repeats all but a refusal. Once a request has used up its time and no other was answered meanwhile, the rest fail at once. One bad object among good ones still stops only itself.
The library's own six attempts are off for loads, since they made a hanging request take three minutes before the limit was looked at.

Listings now ask for encoded keys. A key with a control character gave XML that could not be parsed, which would have been retried in vain.

**Tests.** `BrokenS3Test.aReplyThatIsCutAtAnyByteIsAskedForAgain` and `anOutageIsWaitedForOnceAndNotForEachFile`.
