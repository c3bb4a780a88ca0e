# The all-zero device ID hid a feed in mixed case from the Kafka consumer

**Found by** an independent test of [the consumer's waves](kafka-consumer-reorders-a-poll.md), with a real broker.

**How it showed.** A stored feed in mixed case was folded unasked, and 300 removals missed.

**Cause.** An ID with no letters is of one kind with those in mixed case, and only the first row was looked at.

**Fix.** Every row is.

**Cost.** None.

**Test.** The second half of `LateRequestsIT.theConsumerSendsOnlyEachSpellingsLastChangeAndFindsAMixedCaseBehindZeros`. It was not run by itself without the fix.
