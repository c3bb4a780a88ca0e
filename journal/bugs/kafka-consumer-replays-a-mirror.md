# A Kafka consumer replayed a mirror, or a topic whose offsets and folder were lost

**Found by** a review of the earlier fixes.

**How it showed.** The consumer read the topic from its start, and brought back a segment that had been deleted since.

**Cause.** Only a file in its folder told dropped offsets from a new group. That knew a Kafka by its addresses and the topic's ID, and a mirror has other ones.

**Fix.** The cluster outlives both, so its catalog now keeps those signs under `/v1/feeds`, at level 8, and the file is gone. The signs also have hashes of some messages. A new group in an unknown Kafka looks through the topic for them, and stops if it finds one.

**Options that lost.** Stopping wherever the cluster knows the topic's segments would stop every first start after an initial load. A marker among the segments' names would need no new format, but a team's token may not name one. Times alone cannot tell a mirror from a second region's backlog.

**Failed try.** At first one feed was named by the group's first part and the topic. A second test found that it outlived an accepted loss, and so refused `--go-on-from`, that it missed a renamed mirror, and that messages' signs displaced a Kafka's. There are now two feeds, named by the whole group.

**Other tokens.** Feeds were then kept by a hash of their token's prefixes, so a widened token saw no signs and replayed. The catalog now keeps the prefixes, and a token sees the signs that were left within its own. Showing more would let a team confirm guesses at another's messages. So a narrowed token learns only that signs are `withheld`, and its consumer stops. That also stops the first start of a team that shares a wider consumer's group name in another Kafka, until it takes its own. At first it refused `--go-on-from` too, which replays nothing.

**Other names.** A restore or an accepted loss renames the cluster, and so the group. If Kafka no longer had the old group, the consumer replayed unasked. The answer now says whether the cluster was `restored`, and a third feed lists the cluster's names. Either makes a new group need `--from-start`. Putting signs in backups would spare new topics that flag, but would not cover older backups.

**Cost.** An entry in the catalog's log every ten minutes. A second Kafka's topic is read once more at its first start, and needs `--accept reset` if it happens to hold a sampled message. A mirror that has none of the sampled messages still passes for a new topic.

**Tests.** `KafkaConsumerIT.aConsumerThatHasLostItsFolderAndItsOffsetsUndoesNoDeletion` and `aMirrorIsNotReadFromItsStartButFromOffsetsThatAreSet`, `aTokenWithOtherPrefixesDoesNotHideThatOffsetsWereDropped` and the two tests after it, `TeamTokensTest.aFeedKeepsItsSignsWhenItsTokenIsWidened` and `FeedSignsTest`.
