# The Kafka consumer stopped for a second Kafka, and for an aborted change

**Found by** an independent test of the fixes to commits and connectors.

**How it showed.** The first consumer of a second Kafka, whose topic had the same name, was told that its offsets were dropped. Another stopped with "no order" for a removal that had been aborted.

**Cause.** [The file that shows a group has begun](kafka-offsets-outlive-their-messages.md) did not say in which Kafka. [The backlog](two-kafka-consumers-reorder-a-pair.md) is read uncommitted, so that an open transaction hides nothing.

**Fix.** The file lists the topic's IDs, and the addresses that were given or advertised. A Kafka that shares none is new, so one that was rebuilt in place or has moved still stops the consumer.
Before it stops for a rival, the consumer reads that partition's backlog again as committed. Reading only the rival's offset would be wrong: the table keeps a change's last offset, so an aborted repeat would hide a real one.

**Failed try.** Kafka's own cluster ID does not tell two apart. Whoever formats a broker chooses it, and the two real brokers of the test had the same.

**Cost.** A poll that has an aborted rival reads that backlog again, and waits for any open transaction in it. A topic that is mirrored to a new Kafka at new addresses, without its offsets, looks like a second source and is read from its start.

**Tests.** `KafkaConsumerIT.aSecondKafkaBeginsAnewButNotOneThatWasRebuiltOrHasMoved` and `anAbortedChangeIsNoRivalAndHidesNone`.
