# A replica that cannot serve is not a copy

**The problem.** Three open bugs had one cause. The leader took "a replica is there" for "it will catch up", and waited for ever.

| the replica | what went wrong |
|---|---|
| [cannot be read](bugs/move-back-sticks-on-an-unreadable-folder.md) | The node took the folder off its list of unusable ones in order to try it again, and rested in that state. So the leader never went on to a whole folder. |
| [is empty](bugs/empty-replicas-displace-whole-ones.md), and waits for a block that no log node has | It was verified and past the truncation point, so it counted. The group got 503 beside a whole folder on another node. |
| has more in its backlog than its heap holds | Only the leader guarded heaps, and it knew no limit for a node that was down since an upgrade. The node ran out of heap at every start. |

## An unreadable folder

It stays on the list until it has opened, and is tried before each rebuild. A mended folder takes the same path. In the simulation, two of three cases of `LostMoveTest.aFolderThatCannotBeReadIsPassedOverForAWholeOne` stuck without this. In the third the leader happens to choose the readable folder first.

## A lost block

A block is *lost* when every one of its holders answers and lists it as lacking. A silent holder may still have it, so an outage of log nodes changes nothing. A replica before the newest lost block is no copy, so its group can move to a folder that is past it.

The first guess was that this was all. But the group then has one whole replica and two empty ones, which wait for ever and pin the log. The same happens with no move, when one replica was down while the log nodes lost a block.

| to repair those | outcome |
|---|---|
| Truncate the log through the lost block, so that they find themselves too old | It needs no new message, but truncates what only one replica has. The simulation's invariant `TruncationLeavesThreeCopies` forbids that, and the block may return with a disk. Not built. |
| Move the group off their nodes | It needs spare nodes, and a target replays a log that was never truncated, and so sticks too. Not built. |
| The heartbeat names the lost block, and a replica before it copies a peer | Chosen. It is named only once every group has a copy that is past it. |

Retiring a replica takes a new boot number, which voids that node's list of lacking blocks for a round. So the node remembers the block until its copy has opened, or it would begin the group afresh again.

## A backlog that does not fit

[An earlier entry](bugs/node-down-since-the-upgrade-has-no-limit.md) looked for a limit that the leader could presume, and found none. The node knows its own, so it now stops applying, and the leader reads that from the counts that it already reports and moves its groups.

The stop lies past all that a leader lets through: a fifth and a million for erasures and restores, and a sixteenth and a million for what is under way. At the limit itself, three equal replicas of a full cluster would all stop, and with them the plans and the deletions that make room.
A stopped holder also no longer shows that an empty node of its size can take the group.

On four real nodes, one was stopped, 12M households were loaded, and it was started with 256 MB, which has room for 3.6M. It stopped at 7.2M. The group was on the spare and the cluster healthy within 25 s. That was one run.

**What is left.** A heap that is too small for the replicas on the node's own disk still runs out as it opens them. A folder that was unreadable is tried again only while its group is placed on that node, or after a restart.

**Tests.** `LostMoveTest`, `SpareFoldersTest`, `FullHeapTest` and `CapacityTest.theGroupOfANodeThatHasStoppedApplyingMovesToOneWithRoom`.
