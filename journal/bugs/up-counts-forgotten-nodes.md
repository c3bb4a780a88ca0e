# `up --nodes` did not replace the role of a forgotten node

**Found by** an independent test of the operator's tools.

**How it showed.** A log node was drained and forgotten, and `up --nodes 8` added a node that only held shards. Three log nodes were left, so one failure stopped ingest.

**Cause.** `up` took the nodes that no longer count from the status, which lists drained nodes and leaves out forgotten ones.

**Fix.** Only nodes that the status lists, and that are not drained, count towards a role.

**Cost.** None.

**Test.** `VotersIT.aNewNodeTakesTheRoleOfOneThatWasForgotten`.
