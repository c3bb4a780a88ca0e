# A gateway of 0.8.0 gave the newest snapshot for any time

**Found by** asking the new questions of every gateway during a rolling upgrade. No release had it.

**How it showed.** `GET /v1/snapshot?at=TIME` got 200 from an old gateway. So `--snapshot TIME` would answer about the present, and `revert --to TIME` would succeed and restore nothing.

**Cause.** 0.8.0 has that route, and does not look at its query.

**Fix.** The question has its own path, `/v1/history/snapshot`, which an old gateway refuses with 404.

**Test.** `ReachClientTest.aGatewayThatKnowsNoTimesDoesNotPassOffItsNewestSnapshot`.
