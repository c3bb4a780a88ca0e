# A stalled upload got a final 400

**Found by** an independent test of clients and connectors.

**How it showed.** The network passed nothing for 65 s during a batch. `load --retry-seconds 600` ended after 72 s, with a third of its pairs saved.

**Cause.** The gateway answered its own idle timeout as a malformed request, which no client repeats.

**Fix.** A timeout gets 503. Every body is read through the same stream, so that covers all requests. A body that its sender ends early is still a 400. It costs nothing.

**Test.** `StalledUploadTest`.
