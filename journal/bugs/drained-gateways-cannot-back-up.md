# A cluster whose gateways were drained could not be backed up

**Found by** an independent test of the operator's tools.

**How it showed.** The gateways had been drained of their log and shard data, and still served. `backup` and `restore` said `too few nodes to ask for backup.order`.

**Cause.** An order was passed only to gateways that were not draining.

**Fix.** Drained gateways are asked too, after the others. Reading back still leaves them out, since it has the shard nodes.

**Cost.** None.

**Test.** `BackupPlaceIT.aDrainedGatewayStillBacksUp`.
