# A line whose node never joined could not be taken back

**Found by** an independent test of the catalog. 0.7.0 has it too.

**How it showed.** A line was added with a wrong port, so its node never started. `drain` and `forget` got 404, and it stayed in `cluster.json` and among Prometheus's targets.
With the role `catalog`, `configure` also refused to drop the line.

**Cause.** `forget` dropped a node from the folder only after the cluster had forgotten it.

**Fix.** After a 404, `forget --dir` drops a node that the folder has as added and `status` does not list. The second check is for a 404 from a proxy.

**Not chosen.** The catalog could forget names that it never had. That would also keep the node from joining later, but every mistyped `forget` would then succeed.
So a node that runs, or is started after all, can still join, and is missing from `cluster.json` until its line is configured again. The command says to stop it.

**Failed try.** The first fix marked the node as forgotten in the folder. An independent test added the line again: the node joined and served, but stayed off `cluster.json` for good.
Now it leaves the blueprint, and its `node.json` is deleted, so that the line can come again with any roles. A cluster of `up` keeps the mark, since its names go by place.

**In 0.9.0** the catalog hears of it after all. When the folder has the node and `status` lacks it, the command asks with `unjoined=true`, and the name is forgotten as any other is. A mistyped name still gets 404.
The node can then never join, and the code that took a line back is gone. The price is that the line needs another host or port to come again, which `configure` says.

**Tests.** `RetireTest`, `ForgetTest` and `VoterChangesTest.aNodeThatIsForgottenBeforeItJoinsStaysOut`.
