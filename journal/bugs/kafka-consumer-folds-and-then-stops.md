# The Kafka consumer folds a part of a poll, and then advises against folding (open)

**Found by** an independent test of [the consumer's waves](kafka-consumer-reorders-a-poll.md), with a real broker.

**How it showed.** On one partition it folded and saved 100 new IDs, and then stopped at one in mixed case. Started again with `--verbatim-ids`, as it advises, it saved them as written too: 200 households for 100.

**Cause.** On one partition it changes a case unasked. Any later start with `--verbatim-ids` parts those households from their pairs.

**Not yet tried.** Changing no case unasked closes it. One odd message would then stop a topic of one partition, as it does one of several.

**Cost.** None so far.

**Test.** `LateRequestsIT.theConsumerCountsNothingTwiceWhenItIsStartedAgainAsItAdvises` is expected to fail.
