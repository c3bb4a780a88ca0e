# A Hive ACID table's folder loaded its overwritten rows

**Found by** an independent test of the loader, with files from Hive 4.0.1.

**How it showed.** After `INSERT` and `INSERT OVERWRITE` on an insert-only table, `load --replace` gave 1,500 households for 600, and exited with 0.

**Cause.** The loader knew such a table only by its `delete_delta` folders. Only tables in ORC have those, and it cannot read ORC.

**Fix.** A folder that is named like a transaction's, `base_N` or `delta_N_M`, is refused as other tables' logs are. Choosing the current ones was dropped, since only the metastore knows which transactions were aborted.

**Cost.** A folder of one's own that is called `base_1` is refused too, and its files must be named. Dates such as `base_2027` pass.

**Tests.** `LoaderTest.transactionsOfAHiveTableAreRefused`, whose five cases load without the fix, and `namesThatAreOnlyLikeThemAreRead`.
