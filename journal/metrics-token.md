# Every issued token needs the catalog, and monitors get a token of their own

**The problem.** Metrics matter most while the catalog is down, and a token can be checked only while it is up. 0.6.0 let issued tokens read metrics while most voters *seemed* stopped, because stopped voters revoke nothing.
That guess needed a lease at every node, a notice to every node at each revocation, two calls between nodes, and a wait of 2.7 s for a silent node. Five bugs were found in it, and two stayed open:

- [A firewall that rejects](bugs/rejecting-firewall-passes-for-stopped-voters.md) looks like voters that have stopped, so a revoked token read that node's metrics for as long as the cut lasted.
- [A paused leader](bugs/revocation-waits-for-election-and-old-leader.md) held a revocation's answer for 3.3 to 3.8 s.

**The wrong guess** was that one token had to be both revocable by command and usable without the catalog. No rule gives both. Monitoring needs only the second.

| option | outcome |
|---|---|
| Keep the exception, and also ask nodes that do not vote | Not built. It helps only if the firewall spares those nodes. |
| Scrape with the founding token | It works, but gives Prometheus an operator's rights. |
| No token for `/metrics` | It shows the cluster's sizes and traffic to anyone who reaches the port. |
| A random secret in a file of each node | Not built. Every folder of an earlier release would need the file. With a derived secret as the fallback, replacing the founding token would change it on old nodes and not on added ones. |
| A secret derived from the founding token | Chosen. |

**The design.** The metrics token is the HMAC-SHA256 of a fixed label under the founding token. Every node of every release has that token, so no folder changes. `reach token metrics` works it out from the cluster's folder.
No route gives it out, since an operator whose token was revoked would keep it. The promise that a revoked token stops within a second rests on one rule: a node trusts its list of tokens for a second from the start of its last read of the catalog.

| in the simulation | before | after |
|---|---|---|
| a revoked token behind a firewall that rejects | accepted 30 s later | refused after 1 s |
| a revocation with one paused node, of 4 or of 100 | 2.7 s | under 1 s |
| a revocation with a paused leader | over 3 s | under 3 s |

**Cost.** A Prometheus with an issued token gets 503 during an outage until it moves to the metrics token. A leaked metrics token is replaced only together with the founding token, by a restart of one node at a time.
Its holder can test guesses at the founding token offline, so that must be random, as the 256 bits that `up` and `configure` make are.

**Tests.** `RevokedTokenTest`, `AccessTest.theMetricsTokenReadsMetricsAndNothingElse` and `OutageIT.probesMetricsAndStatusAllReportThatMostVotersAreDown`.
