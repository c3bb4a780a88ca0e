# A rolling restart lost the S3 keys

**Found by** an independent test of upkeep. The gateways were restarted one at a time, with `status` succeeding in between. No gateway then had the bucket's keys, and erasures waited for the next backup.

**Cause.** A gateway asked the others for the keys every 5 s, and was ready before it had done so.

**Fix.** It asks as part of its warm-up. That costs one read of the catalog at a start, and up to 5 s for each bucket if another gateway is paused.

**Test.** `ErasureAfterBackupIT.keysOutliveARollThatWaitsOnlyForTheStatus`. The older test made an erasure after each restart, which fetched the keys.
