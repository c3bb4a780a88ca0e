# An S3 folder named `data` was refused to keys for just that folder

**Found by** an independent test of the clients and connectors.

**How it showed.** The load ended with a 403 for `metadata` beside it. 0.7.0 loaded it.

**Cause.** An earlier fix made a failed look for Iceberg's log an error.

**Fix.** Keys that may not look there are an error only if some file is named as Iceberg's writers name theirs: Parquet, with a UUID.

**Tests.** `BrokenS3Test`.
