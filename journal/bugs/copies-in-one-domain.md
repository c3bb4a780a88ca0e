# The loss of one failure domain took an acknowledged batch

**How it showed.** One site of three had a slow uplink. A batch was acknowledged with all three copies there, the site was lost, and every count got 503 from then on.

**Cause.** Domains only ordered a block's candidates, and the first three answers won, so hedges ended up beside the gateway. Commit marks, changes of voters and drains counted nodes alone too. And moves could gather a group's replicas in one domain, after which the log was truncated on its word.

**Fix.** All of them ask `Layout.quorum`; see [the decision](../failure-domains.md).

**Tests.** `DomainLossTest`, `BlockDomainsTest`, `QuorumCallTest`, and the invariant `NoDomainHasEveryCopy` in every simulated run.
