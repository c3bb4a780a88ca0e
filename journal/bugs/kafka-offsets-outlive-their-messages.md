# The Kafka consumer skipped messages after its topic was made again

**Found by** an independent test of the clients and connectors, with Kafka 4.1.1. It suspected three more losses from reading.

**How it showed.** A consumer had read 1,000 messages. The topic was deleted and created at once, and got 3,000. The consumer logged nothing, committed 3,000, and never read the first 1,000.

**Cause.** An offset was trusted whenever it lay within the partition. Nothing tied it to the messages that it counted.

**Fix.** Each offset's metadata has the topic's ID, and the offset and checksum of the last message read. The ID is read after every poll, and that message is read again whenever a consumer starts or takes a partition over. If either differs it stops, until `--accept reset`.

| suspected case | now |
|---|---|
| A broker loses its log's end, and refills it | The checksum shows it. Leader epochs were not used, since a broker that returns on an old disk can repeat them. |
| Kafka drops an idle group's offsets, and the replay brings deleted segments back | It stops, if a file in its folder shows that the group had begun. |
| Times in seconds make every add expire | It logs each batch's `expired`. |

Kafka leaves no sign of a dropped group. Asking every new group for `--from-start` would not help, since the option would stay in a service's command line. Old messages are no sign either, as a backfill has them. The file was later replaced by [signs in the cluster](kafka-consumer-replays-a-mirror.md).

All three were then shown with a real broker, by a second test of the connectors. That also found that a second topic's consumer, in a group that was in use, failed its first commit for ever. It now stops, and asks for a `--group`.

**Failed try.** The first version worked out the checksums, and committed without them. `KafkaConsumerIT` caught that.

**Cost.** One call for each poll, and one fetch for each partition that is taken over.

**Test.** `KafkaConsumerIT.aTopicThatIsMadeAgainOrLosesItsEndOrItsOffsetsStopsIt`.
