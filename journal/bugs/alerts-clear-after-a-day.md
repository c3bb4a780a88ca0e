# The alerts for a dead cluster cleared after a day

**Found by** an independent reading of the alerts.

**How it showed.** In `promtool`, with every node down for 25 hours, no alert fired.

**Cause.** The two rules know a cluster's job by any of its figures from the last day.

**Fix.** An alert that is already pending or firing also marks the job. A Prometheus that is itself down for over five minutes after that day still loses the alert.

**Test.** "no node's metrics can be read for over a day", in `alerts-test.yml`.
