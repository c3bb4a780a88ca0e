# The Kafka consumer dropped an add, and folded households that had only moved

**Found by** an independent test of [the last fix to its splitting](kafka-consumer-drops-a-removal-of-another-spelling.md), with a real broker.

**How it showed.** A producer added each ID in lower case and then removed it in upper. The segment ended empty, and nothing was logged. And 500 stored households that moved from one segment to another were folded, so their later removals missed.

**Cause.** Two fixes in a row reasoned about which changes undo others. That depends on whether Reach joins two spellings, which the consumer learns only later. Sending removals first also took out the pairs that showed a household to be stored as written.

**Fix.** It leaves out nothing and keeps each pair's order. A change in another spelling than its pair's last waits for a later wave of batches. Adds and removals of one length and case stay together.

**Dropped.** Cutting the poll at each such change keeps the order too, but a respelled feed would take a batch for each message.

**Cost.** One more wave for each change of a pair's spelling within a poll. Adding the new spelling before removing the old stops the consumer, which then needs `--verbatim-ids`.

**Test.** `LateRequestsIT.theConsumerSplitsAPollWithoutDroppingOrPartingChanges`. Without the fix it folds the household that moved.
