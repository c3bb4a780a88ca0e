# Taking over Kafka offsets can race the old cluster's consumer

**Found by** an independent test of [the naming of partitions](idle-partitions-have-no-cluster.md), with a real broker.

**How it showed.** `--go-on-from` was given while the old cluster's consumer still ran. With 100 ms added to the new cluster's answers, 4 of 12 topics were split between the two, with no sign.

**Cause.** Probably the old consumer makes its last check before the new one has committed its name, and the new one accepts the old name.

**Fix.** [Each cluster has a group of its own](../kafka-consumer.md), and `--go-on-from` copies the offsets once, when the old group has no members.

**Test.** `KafkaConsumerIT.anotherClustersOffsetsAreCopiedOnceOnRequestWhenItsConsumersHaveStopped`.
