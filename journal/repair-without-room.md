# Repairs on disks that are more than half full

## The problem

Production is sized with no spare shard node and disks two thirds full, so no node can hold a second replica. Release 0.3.0 chose
a move's target without looking at its disk, and a node that had no room for a copy reported a failing disk. One node that was away for
90 s therefore started a chain: each full target was taken for failed, and its own group was sent to the next. Some group always had
an incoming node without a copy, so the log was never truncated. For the same reason one flipped bit was never repaired, since the
damaged copy stayed until its replacement was installed.

`DiskSpaceTest` plays these cases in the simulation, which now has disks of a given size. Five of its six scripts failed before the change.

## The choice

| change | the script that needs it |
|---|---|
| Nodes report their free bytes and each replica's size. A target needs room for the group and a tenth more, beyond the copies that it already owes. | A node is away for 90 s: no placement changes. |
| Lack of room is reported for one group, and is not a failing disk. The leader cancels that move, or moves that group alone. | A target fills up; a new disk is too small. |
| A move is cancelled when its outgoing node has caught up again, unless it improves the balance anyway. | A slow copy no longer pins the log after the node is back. |
| A node may delete its unusable copy when the replacement does not fit and two other copies are verified. | One flipped bit. |

The leader keeps no record of why a move began, so a new leader decides alike.

Always deleting a damaged copy first would be simpler. It is kept while there is room, because it is the only source for a repair by hand if
the other two fail during the copy. Two damaged copies on full disks [take turns](bugs/two-damaged-copies-wait-for-each-other.md).

## A wrong guess

The first test of the flipped bit passed on the old code. The simulation's `corrupt` sometimes cuts a file short, which made the room.
