# A lone restore said that another had taken over

**Found by** an independent test of the operator's tools.

**How it showed.** Once, after all nodes were killed and restarted in mid-restore. The command exited with 1, and succeeded when it was run again. It was not repeated.

**Cause.** From reading: two gateways ran the order and one finished. The other asked its own copy of the layout whether the restore was whole, and had not yet heard.

**Fix.** It reads the catalog first. The check of the count does the same.

**Cost.** None.

**Test.** None. It needs two real gateways to race.
