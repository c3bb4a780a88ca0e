# A digest in Base64 counted apart from its hexadecimal form

**Found by** an independent test of files as users save them.

**How it showed.** 200 SHA-256 digests, loaded in both forms, had a reach of 400.

**Cause.** Only hexadecimal IDs counted as digests.

**Fix.** Where both forms may be in use, a gateway asks the shards for the other form of a batch's first 2,000 digests, and refuses the batch if they know one. Decoding was rejected, since clusters already hold fingerprints of the Base64 text. The rule is in the gateway, so voters of both releases judge alike.

**Failed try.** At first any Base64 beside any hexadecimal digest was refused. That stopped sound feeds of 0.7.0, such as UID2 beside hashed addresses, unless an operator acted before the upgrade.

The second try took an erased ID for a stored one, which only shards of level 8 can tell apart, and a gateway never learned of another's first Base64. It now reads the settings every 30 s.

**Cost.** In a cluster with both kinds of feed, their batches wait for the shards, until `reach digests --length 44 --case lower`. After 3 s they pass, so that a group that is down stops no feed.

**Tests.** `DigestCaseTest.digestsInBase64GoBesideHexadecimalOnesOnlyOnceTheyAreAllowed`, its reverse, and `feedsInTheTwoFormsNeedNoSettingUntilTheyShareAHousehold`.

**What is left.** Base64 with no padding looks like any random ID. The very first batches of each form can pass together, or within 30 s at two gateways, as can those of one open load.
