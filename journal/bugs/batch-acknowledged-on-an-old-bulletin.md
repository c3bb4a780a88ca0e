# Batches that waited through the voters' restart were acknowledged unchecked

**Found by** an independent test of the core.

**How it showed.** The voter and the only shard node were killed, and the voter restarted. Every batch that was waiting got 200, with no replica up. Nothing was lost.

**Cause.** A gateway asked once, before it wrote, whether the shards could be served, and trusted the last leader's word however old.

**Fix.** A node drops that word when it follows a new era, and a batch that spans one asks again before it is acknowledged.

**Cost.** Such a batch can be committed and still get 503, like any other that times out.

**Test.** `ConfirmationTest.aBatchThatOutlastsAnEraWaitsForTheNewLeaderToCheckTheShards`.
