# A regrouping filled the shard disks, or went on with a full log

**Found by** an independent test of regrouping. One from 2 to 100 groups filled the shard disks and stood still. Adds were refused for good, with advice that could not help. Another went on while two of four log nodes were full, and every batch was refused. With four small log disks it gave up, but after 14 s of refusals.

**Cause.** Only heaps and the log could end a regrouping. The estimate before the start takes the new set to be as large as the old, but more groups take more, and both sets grow. The log's rule added up all nodes' spare bytes, though a block needs three nodes with room. The estimate also ignored failure domains.

**Fix.** `RegroupingRoom` has all the rules for disks.

- A new group goes only to a node that keeps free a tenth of what its replicas take. If there is none, `status` says so, and what to do.
- It is given up once most holders of a served group are within half of that, and three seconds of the feed, from stopping adds. Nodes without new groups do not cause that, since a regrouping onto new nodes may be the remedy for their disks.
- It is given up once the log nodes with room make no quorum. Room is a quarter of what the regrouping keeps on that node, and three seconds of the feed.
- It begins only with room in enough failure domains.

**What is left.** Held pins can fill nodes that have no new group. That looks the same as real growth, for which giving up would throw away the remedy. So it goes on, and the refusal and `status` name `reach regroup --cancel`.

**Cost.** A regrouping needs room for 1.2 times the replicas' size, where it was 1.1.

**Test.** `RegroupingRoomTest`.
