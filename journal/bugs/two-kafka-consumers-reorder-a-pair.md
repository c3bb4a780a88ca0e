# Two Kafka consumers reordered a pair that came from two partitions

**Found by** an independent test of the clients and connectors.

**How it showed.** One producer added 1,000 pairs with librdkafka's partitioner, and another removed 990 with Java's. One of two consumers was paused for 5 s. Neither stopped, and 263 pairs were left for 10.

**Cause.** The check remembered only what one process had read: its own partitions, since its start, and at most 500,000 pairs.

**Fix.** A change can overtake only one that the group has yet to commit. So each consumer reads every partition from the committed offset to the end, keeps that backlog in SQLite, and stops before it saves a change whose opposite waits in another partition. That needs no history, so restarts and long topics hide nothing.

| option | why not |
|---|---|
| Check each key against the known partitioners | It needs no state. But it refuses a custom partitioner, and two producers that share no household. |
| Remember every pair for good | Each start would read the whole topic, and a repaired disorder would stop it again. |
| Let only one consumer work | It would still forget. |

Two adds of a pair in two partitions no longer stop it, and nor does a removal that comes after its add was committed. Both give the right result.

**Cost.** Every consumer reads and parses the whole topic, so more consumers share only the saving. The backlog takes temporary disk.

**Test.** `KafkaConsumerIT.aPairThatWaitsInAnotherConsumersPartitionStopsIt`.
