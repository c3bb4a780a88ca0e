# The Kafka consumer took a wave of batches for each message

**Found by** an independent test of [the consumer's waves](kafka-consumer-reorders-a-poll.md), with a real broker.

**How it showed.** One pair changed its spelling 20,000 times in a backlog. The consumer outlasted Kafka's poll interval, and began again. It was run once.

**Cause.** Each change of spelling began a wave.

**Fix.** Only the last change of each spelling is sent, which is right whether or not Reach joins them.

**Cost.** None.

**Test.** The first half of `LateRequestsIT.theConsumerSendsOnlyEachSpellingsLastChangeAndFindsAMixedCaseBehindZeros`, which logs a change of case for each wave without the fix.
