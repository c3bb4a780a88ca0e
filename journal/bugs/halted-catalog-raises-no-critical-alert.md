# A halted catalog raised no critical alert

**Found by** an independent test of the alerts in a running Prometheus.

**How it showed.** With three voters emptied, every request was refused, and only the warning `ReachNodeDown` fired.

**Cause.** The critical alerts rest on the nodes' metrics. Those need a token, which cannot be checked without the catalog. The same held when every node was down.

**Fix.** `ReachClusterUnreadable` is critical, and fires when no node of a cluster can be scraped. Serving metrics on a token that may be revoked would undo [another fix](secrets-and-expired-credentials.md).

**Cost.** None.

**Test.** The case "no node's metrics can be read" of `alerts-test.yml`. The case "a node stops" gained a second node that stays up.
