# A Kafka broker on an old disk made the consumer undo removals

**Found by** an independent test of the clients and connectors.

**How it showed.** A lone broker returned on a copy of its disk. The consumer read 1,010 adds again, whose 990 removals the topic had lost, and went on.

**Cause.** The last message was noted only in the group's offsets, which went back with the topic.

**Fix.** After each save, the consumer leaves the offset and digest of each partition's last message as a sign in the cluster. Every start checks those too, and `--accept` clears them. Offsets that an operator sets back stop nothing, since the topic still has that message.

**Failed try.** At first only a start read the signs. A second test showed that a standby then took the partition over and replayed it. They are now read after each rebalance too.

**Cost.** One more request for each poll, and a fourth feed for each group.

**Test.** `KafkaConsumerIT.aBrokerWhoseOffsetsGoBackWithItsTopicUndoesNoRemoval`.

## Partitions that had no sign

A feed keeps its newest 256 signs, and one feed held those of all partitions. So a topic of 300 lost 44 at once, and a busy consumer's signs pushed out an idle one's.

Each 64 partitions now have a feed. Whoever adds to one also leaves again each partition's last sign that has reached the older half. That costs a read for each write.
Signs that replace each other by a key would have been exact, but needed a new rule in the catalog, and would not have worked beside 0.8.0.

**Test.** `KafkaConsumerIT.everyPartitionKeepsItsSignHoweverManyOthersThereAreAndHoweverBusy`.
