# The Kafka consumer stopped with advice that it could not follow, or with none

**Found by** an independent test of the clients and connectors.

**How it showed.** A topic with 3,000 UUIDs as segments and households such as `us/7` was refused as swapped, for good. Release 0.7.0 saved it. After two minutes of 503, the consumer ended in a traceback with no cause.

**Cause.** The Python client could not send `many_segments`, and never read a 503's detail.

**Fix.** The client has that option, and the consumer `--many-segments`. A 503's error has its detail, and the consumer stops with it.

**Test.** `KafkaConsumerIT.columnsThatOnlyLookSwappedAreSavedOnRequest`. The stop after 503 takes two minutes, so only the finder's script shows it.
