# The Kafka example skipped messages after a lost tail that was aborted

**Found by** an independent test of the clients, with two brokers. A topic ended in an aborted transaction. Its broker returned without that tail, and new messages took those offsets. The consumer saved 500 of 1,500, and logged nothing.

**Cause.** It commits a partition's end, but its trace is of the last message that it was given. Nothing checked the offsets between.

**Fix.** When it gets a partition, it reads from the trace to the committed offset, and stops if a committed message is there.

**Test.** `KafkaConsumerIT.messagesThatTakeTheOffsetsOfALostAbortedTailStopIt`.
