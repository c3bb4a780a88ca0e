# Two of four nodes

Voters A, B and C run beside a node D. Release 0.9.0 let B [restart while A is down](restarts-with-a-node-down.md). In return, A and B alone no longer answered from a new snapshot, and an added node no longer brought ingest back. This asks how much of that can be put back.

## What cannot be safe

Take two runs that begin alike.

1. C and D are cut off at one instant. A and B go on, alone or with an added node. Later A and that node die, B returns on an image from before the cut, and the cut heals.
2. At that instant A and B die. Later B returns on its own disk.

B, C and D end in the same state in both. So if they go on in the second, A and B must show and acknowledge nothing new in the first. Nor can A and B tell nodes that are cut off from dead ones: [a firewall can refuse connections](bugs/rejecting-firewall-passes-for-stopped-voters.md) just as a machine does.

So one of the two must wait, and the choice of 0.9.0 stays. With it, any three of the four nodes can serve. The other choice would wait for both of two voters that fail together.

The same argument covers a commit that only A and B had, and no client heard of. B, C and D go on without it, and A halts the catalog when it returns, until its data is moved away. Its replicas may have applied that commit, so it cannot simply give up its mark.

## Plans and backups

They need nothing new, only all that was acknowledged or shown. These options were weighed by argument, and the last was built.

| option | outcome |
|---|---|
| Show the newest snapshot, marked on two nodes | The first run above takes an answer back. |
| Go back to the newest that this gateway has marked | Another gateway may have acknowledged a later one. |
| Go back to the newest that the two nodes' marks show | They meet every quorum of marks, but a mark that reached both may have reached no third. Such a snapshot can be neither shown nor passed over. |
| Excuse a node once three have seen it fail | It helps only if the two fail one after the other. |
| Commit "this snapshot is marked" before each acknowledgement | It costs a second Raft commit for each batch, and that commit can itself be lost with an old disk. |
| **Tell two voters so, in memory** | Any two voters then know of every snapshot that was acknowledged or shown, and all that they know of is marked. |

A reader stores what it returns on two voters, so that the next reader cannot go further back. A voter that restarts, or has missed views in which nobody told it, allows nothing earlier than the first snapshot that it then read.

`SnapshotOrderModel` plays the real class beside the real manifest, with late writers, restarts, and changes of members and voters. In 300 runs, 1,305 answers went back, and none too far. It fails if voters are not told, and if restarts or missed views are ignored.

Only four nodes need it. Among more, fewer than three that run are unlikely to hold every group. Telling voters there would also stop a gateway that reaches just one of them.

## Ingest

Only an operator knows that C or D is dead. One such node is enough: a process vouches only once it has read the catalog, so a stopped one is as good as one that has had the notice. The word is a file on a voter, like `accept-loss`, and needs no new command of the catalog, so it works at format level 9 too.

The same word ends the other waits for a dead machine, such as a power cut beside a dead voter. Their remedy was an empty machine at its address, so the named node simply counts as one, in the polls and among the marks. That adds no rule to the recovery. It cannot stand in for a vote: if most voters are gone, machines must still take their addresses.

Letting `drain` imply it was rejected. Operators drain nodes that are only cut off. `MemberChangeModel` loses a batch if a running node is called stopped.
