# Kafka consumers restarted each other under an incremental protocol

**Found by** an independent test of what Reach relies on. With `cooperative-sticky`, two consumers restarted about every three seconds. Nothing was lost.

**Cause.** Such a protocol names only the partitions that are new to a member. The example took those for all that it had.

**Fix.** Assignments add up, and revoked or lost partitions are taken off. Refusing the setting would have been shorter, but would have stopped consumers that work.

**Test.** `KafkaConsumerIT.partitionsThatAreAssignedOneByOneAreAllKept`.
