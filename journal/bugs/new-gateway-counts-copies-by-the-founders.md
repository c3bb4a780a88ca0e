# A gateway that had just started could count copies by the founders

**Found by** an independent test of the core, from reading. It was not shown on real nodes.

**Cause.** A heartbeat was enough for a gateway to take batches, but only a reply from the catalog brings the members. In a cluster that had grown from one log
node, it would have written one copy and one mark.

**Fix.** Before it writes, a gateway reads the catalog if it never has, or if the leader has told of a newer layout.

**Cost.** One read after a start or a change of the layout.

**Test.** `CurrentLayoutTest`.
