# `down` succeeded and left a node running

**Found by** an independent test of the operator's tools.

**How it showed.** A node that was started by a relative path went on acknowledging batches after `down`, and `up` failed on its port.

**Cause.** A process was known by its folder as typed, which was compared with the real path.

**Fix.** The folder is resolved from the process's working folder, and through links. `down` then also takes each node's lock, so it fails if a process that it cannot see still has the data.

**Failed try.** Resolving the path alone. An independent test pointed a link at another cluster after the node's start, and `down` stopped the wrong node. So the lock that a process has open decides, once it has one.

**Cost.** None.

**Tests.** In `ClusterIT`: `upAndDownKnowANodeThatWasStartedByARelativePath` and `downFailsWhileAProcessThatItCannotFindHoldsANodesData`.
