# The Kafka consumer skipped a whole topic that it could not read

**How it showed.** On a topic of Avro, it logged each message as skipped and committed its offset. So did every message with an op such as `ADD`, or an ID such as `1234.0`.

**Cause.** A bad message was taken to be rare and worthless. A producer's mistake makes all of them bad, and each is a change that could be mended.

**Fix.** It stops at any message that it cannot save. With `--dead-letters FILE` it appends those to the file, and syncs it before it commits. Only a message whose household is empty or a null marker is still dropped, and only if no key or unknown field may name one. Without that condition, a deletion that had its household only in its key was lost.

**Test.** `KafkaConsumerIT.aMessageThatCannotBeSavedStopsItUntilItHasAPlaceForThose`.
