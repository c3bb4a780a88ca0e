# A digest in Base64 counted apart from its hexadecimal form

**Found by** an independent test of files as users save them.

**How it showed.** 200 SHA-256 digests, loaded in both forms, had a reach of 400.

**Cause.** Only hexadecimal IDs counted as digests.

**Fix.** Where both forms may be in use, a gateway asks the shards for the other form of a batch's first 2,000 digests, and refuses the batch if they know one. Decoding was rejected, since clusters already hold fingerprints of the Base64 text. The rule is in the gateway, so voters of both releases judge alike.

**Failed try.** At first any Base64 beside any hexadecimal digest was refused. That stopped sound feeds of 0.7.0, such as UID2 beside hashed addresses, unless an operator acted before the upgrade.

The second try took an erased ID for a stored one, which only shards of level 8 can tell apart, and a gateway never learned of another's first Base64.

The third read the settings every 30 s, and missed for that long. Each batch of hashes now reads them. Having the catalog refuse a batch with old settings would cost less, but would fail every load that is open as the first Base64 arrives.

The refusal also told a team whether another had a hashed address, as an independent test showed. For a while a token with prefixes asked the shards nothing, and so its own digests counted twice. It now asks `Question.Held`, which carries the team's segments. The shards read the row of each twin that any team has, so only the time taken depends on the others.

It also refused a replacement that changed the encoding. A load's own prefix is now left out of the question. So are the segments that the load has named so far. [A later fix](digests-of-one-load-at-two-gateways.md) puts the rest off until the commit.

The shards know nothing of open loads, or of batches that are being saved, so both forms passed together. `PendingDigests` now keeps those batches' samples at each gateway. A time limit was rejected: it would refuse a new form just after the old one was removed. A batch shows its sample only once it has passed, so a wrong feed gets no sound one refused (`bothFormsOfADigestInOneLoadAreRefused`, `ofTwoFormsThatRaceOnlyOneIsSaved`).

**Cost.** In a cluster with both kinds of feed, their batches wait for the shards, until `reach digests --length 44 --case lower`. After 3 s they pass, so that a group that is down stops no feed: with all three shard nodes killed, batches of each form got 200 after 3.1 s. Until that setting, every batch of hashes also reads the catalog. On a busy machine, three medians for ten rows were 76, 43 and 46 ms, against 36, 36 and 27 ms for other IDs.

**Tests.** `DigestCaseTest.digestsInBase64GoBesideHexadecimalOnesOnlyOnceTheyAreAllowed`, its reverse, `feedsInTheTwoFormsNeedNoSettingUntilTheyShareAHousehold`, `aGatewayKnowsAtOnceWhatAnotherHasDoneAboutBase64`, `aTeamsOwnDigestInASecondFormIsRefused` and `aTeamDoesNotLearnWhichDigestsTheClusterHas`.

**The cure.** The samples missed two teams, two gateways and reverts, and refused a batch that changed a pair's form. From level 9 the gateway [converts](../digest-forms.md), and these checks run only where the form is unknown (`DigestFormTest`, `RevertsTest.aRevertBringsBackNoSecondFormOfADigest`).
