# A restarted Kafka consumer skipped messages after a broker lost its log's end

**Found by** an independent test of the clients and connectors.

**How it showed.** A consumer was restarted when it had caught up. The broker then lost 500 messages and gave their offsets to new ones, which were never read.

**Cause.** The last message was checked only at the first poll. After that the consumer relied on Kafka's library, which sees a truncation only once it has read a message of that partition itself.

**Fix.** Every poll checks the last message of each partition that it brings.

**Cost.** One more connection and fetch for each poll.

**Tests.** `KafkaConsumerIT.aRunningConsumerSeesThatItsLastOffsetsWentToOtherMessages`.
