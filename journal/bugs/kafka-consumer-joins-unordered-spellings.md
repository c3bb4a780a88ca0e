# The Kafka consumer lost removals when it joined a digest's two cases

**Found by** an independent test of the connectors, with a real broker. [An earlier fix](kafka-consumer-drops-good-messages.md) caused it.

**How it showed.** One feed added 3,000 UUIDs in upper case, and another then removed 2,000 of them in lower case. The segment kept about 1,830 households, and nothing was logged.

**Cause.** Kafka hashes a key's bytes, so the two spellings were in different partitions, and had no order. The consumer joined them as it happened to read them.

**Fix.** Before it changes a case on a topic of several partitions, it stops and commits nothing. `--change-case` says that each household has one key, and it then goes on as before.

**Dropped.** Ordering by timestamps needs every partition in one consumer, and a memory that outlasts a restart. Publishing a message again under the other key puts an early add after its removal. Keeping the cases apart counts a household twice.

**Cost.** A topic that mixes Apple's and Android's device IDs needs the option, or producers that write one case.

**Test.** `LateRequestsIT.theConsumerJoinsNoSpellingsWhoseChangesHaveNoOrder`.
