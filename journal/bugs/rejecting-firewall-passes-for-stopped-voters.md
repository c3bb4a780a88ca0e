# Behind a firewall that rejects, a revoked token reads one node's metrics

**Found by** an independent recorded load under faults, and then shown on real nodes.

**How it showed.** A node was cut off by a rule that answers with a reset. A token was revoked elsewhere, and went on reading that node's `/metrics` for as long as the cut lasted. It could read no pair and change nothing. With dropped packets it got 503.

**Cause.** A refused connection is taken as proof that its peer has stopped, by the node and by `RevocationNotice`.

**Why 0.6.0 left it open.** Such a node sees just what the last node that runs would see, and the others see what they would if it had stopped. So no rule can refuse the token in one case and accept it in the other.
Refusing in both, at once or after some time, blinds monitoring in every outage of the catalog, which `StoppedVotersTokenTest.aTokenWorksForAsLongAsTheOutageLasts` rules out. We judged that worse. Asking a node that does not vote would help only if the firewall spared it.

**Fix.** [Monitors have a token of their own](../metrics-token.md), so issued ones are refused in both cases.

**Test.** `RevokedTokenTest.aRevokedTokenIsRefusedBehindAFirewallThatRejects`.
