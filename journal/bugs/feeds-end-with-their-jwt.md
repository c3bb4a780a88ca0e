# Feeds ended with their first JWT

**Found by** an independent test of what Reach relies on. The Kafka example stopped when its JWT expired, though the file had long had a new one. A load stopped if its JWT expired while a request waited.

**Cause.** The example read the file once. Both clients took every 401 as final.

**Fix.** The Python client takes a function for its token, and `TokenFile` reads the file for each attempt. Both clients repeat a call that got 401, under the same key, if the token has changed since it was sent. An unchanged token is still refused at once.

**Tests.** `KafkaConsumerIT.aTokenThatIsRenewedInItsFileIsUsedFromThenOn`, and `ReachClientTest.aTokenThatWasRenewedWhileItsRequestWaitedIsTriedUnderTheSameKey`.
