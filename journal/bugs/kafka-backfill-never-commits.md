# The Kafka consumer never committed a backfill, and stopped at empty households

**Found by** an independent test of the clients and connectors.

**How it showed.** With each household's 30 daily sightings together, it sent a batch for each message, lost its group after 300 s, and began again. Ten messages with an empty household stopped it as "a pair in two partitions".

**Cause.** It sent all that it held whenever a pair's day changed. Empty keys are spread over the partitions, and their order was checked before Reach could refuse them.

**Fix.** A poll's changes of a pair are cut down to the last removal, and the latest-dated add after it. Both go in that add's batch, so a poll takes one batch for each day. Spellings that differ in case are cut down apart and keep their order, since only the cluster knows whether they are one household. Days over a year old share one batch.
Empty fields and unknown ops are logged and skipped first.

**Test.** `KafkaConsumerIT.aBackfillTakesABatchADayAndEmptyHouseholdsAndExpiredAddsAreLogged`.
