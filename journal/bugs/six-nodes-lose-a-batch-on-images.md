# Five voters on images of their machines lost batches while the sixth node was away

**Found by** a review of the losses that the manual admitted. A test asserted the loss.

**Cause.** A new era waited for one of the nodes that do not vote only if there were two. With one, the voters get exactly the answers of an ordinary restart without it, and [earlier work](old-and-empty-disks-lose-a-batch.md) chose to serve.

**Fix.** They now wait, in any cluster of three or more voters. That node is also sent each mark before an acknowledgement, whatever its roles.

**Cost.** Availability. Where just one node does not vote, a restart of most voters stops the cluster until that node runs. An operator can waive it by starting its folder with an empty `data/`, or by accepting the loss. One failure still stops nothing, and nor does a rolling restart.
[No proof on the voters' own machines](restarted-voter-waits-for-the-others.md) avoids the wait safely. So with six nodes the harness's `restart_without_one` cannot pass if it draws that node.

**What has no fix.** If every disk that runs is from before a batch, and none names a node that has it, the cluster's state is exactly the one that it had when the images were made. It served then, so it must serve now. That covers a whole cluster that goes back, and voters from before the only nodes that know were added. `UnseenLossIT` has both, and the catalog halts once such a node returns.

**Left as it was.** A lone voter does not wait for a lone other node. Each of its restarts would need both, and it promises to survive no failure.

**Tests.** `RecoveryRulesTest.votersOnImagesOfTheirMachinesLoseNoBatchThatTheOnlyOtherNodeHas`, and the test before it for the waiver.

`LostCommitsIT` failed after the fix, since it staged a loss in just this way. Its fourth node now answers from an old disk first, and returns on its latest. Its assertions are the same.
