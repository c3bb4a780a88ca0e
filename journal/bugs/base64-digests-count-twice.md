# A digest in Base64 counted apart from its hexadecimal form

**Found by** an independent test of files as users save them.

**How it showed.** 200 SHA-256 digests, loaded in both forms, had a reach of 400.

**Cause.** Only hexadecimal IDs counted as digests.

**Fix.** A gateway lists padded Base64 of a hash's size under length 44, and refuses a batch that would first bring the two forms together. Decoding was rejected, since clusters already hold fingerprints of the Base64 text. The rule is in the gateway, so voters of both releases judge alike.

**Cost.** A cluster with both kinds of feed needs `reach digests --length 44 --case lower` once.

**Tests.** `DigestCaseTest.digestsInBase64GoBesideHexadecimalOnesOnlyOnceTheyAreAllowed`, and its reverse.

**What is left.** Base64 with no padding looks like any random ID. The very first batches of each form can pass together, as can those of one open load.
