# A regrouping to many groups ran shard nodes out of heap

**Found by** an independent test of regrouping. With a million segments and heaps of 192 MB, a regrouping to 300 groups killed each node at about 155 replicas, and was not
given up. By arithmetic, 25 replicas of 40M segments would fill the default heap.

**Cause.** A heap's room was counted only in households. Each replica also has a table of the segments' sizes.

**Fix.** A node reports what each replica's tables take beside its households. An eighth of the heap is allowed for that, and the rest counts as households, wherever those
do: in refusing adds, in repair and rebalancing, in opening a replica and in stopping one. So clusters with few replicas a node keep their whole limit.

What a new group's sizes will take depends on how its pairs are spread over the segments, so it is not guessed before the start. The first replicas that are built stand for
the rest, and the regrouping is given up at once if all of those could not fit.

**Cost.** A node with more than three replicas of 40M segments has room for 3M fewer households for each further one. The report has a new field, which is left out
until format level 10. Until then only the node itself acts on it, by opening and applying no more.

**Tests.** `CapacityTest`: `segmentsSizesTakeTheHouseholdsRoomOnlyPastTheirAllowance`, `aGroupIsNotMovedToANodeWhoseHeapCannotHoldItsSizes` and
`aRegroupingIsGivenUpOnceItsFirstReplicaShowsThatTheSizesOfAllCannotFit`.
