# A refusal of one copy of a batch passed for the verdict on all

**Found by** an independent test of the clients and connectors, the first case by reading.

**How it showed.** An attempt was saved, and its reply lost. The repeat got 400, so the client said that nothing was saved. In one case the repeat's upload was cut off. In the other, a gateway of 0.7.0 had taken an ID that this release refuses.

**Cause.** A fault of the body was taken to be in every copy, so the catalog was not asked.

**Fix.** A cut upload gets 503, which clients of every release repeat. Until `reach upgrade`, a batch with bad rows is read to its end and settled by the catalog, so it gets the first copy's receipt.

**Option that lost.** Doubting every 400 in the Java client would have left the manual's promise false for all other clients.

**Tests.** `BatchesTest.anUploadCutOffBetweenRowsSavesNothing` and `LateCopiesTest.duringAnUpgradeTheCatalogSettlesABatchWithBadRowsSinceOlderGatewaysMayTakeIt`.
