# A revoked token read the metrics of a node that was briefly away

**Found by** a reading of [the first fix](secrets-and-expired-credentials.md).

**How it showed.** A node is cut off for under 5 s. In that time a token is revoked, and every voter that knows stops. The node then saw stopped voters, trusted its old tokens, and showed that one its metrics.

**Cause.** The node's trust was a lease that the revocation did not wait for. The node alone cannot tell this from voters that simply stopped.

**Fix.** A revocation is confirmed once every node has been told or refuses connections. Otherwise it waits out the lease, and then reads the catalog, which shows that the voters outlived it (`RevocationNotice`). If they did not, it gets 503.
Waiting out 5 s would break the promise that a paused node costs 3 s at most. So the lease is 2.5 s, and stays 5 s once the node has seen the voters stopped.

**Cost.** With a silent node, a revocation is answered after 2.7 s, and at first [later in a large cluster](revocation-waits-longer-in-a-large-cluster.md). It works at once at the others. A node that is stalled for 2.5 s just as the voters stop serves metrics only to the founding token.

**Assumed.** A heartbeat from before the revocation takes no more than 0.2 s longer to reach a node that is then cut off. A later one lengthens the lease by as much, and most voters would have to stop in just that time.

**Tests.** `StoppedVotersTokenTest`.
