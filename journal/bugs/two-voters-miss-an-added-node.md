# Two of three voters could miss a node that was added

This was found by reading, and no release had it.

Two of three voters go on if all nodes but two vouch for their marks, since a mark is on three. They counted the nodes that they knew of.
Voter C and node D are cut off. E is added, and batches are marked on A, B and E. Then A and E stop, and B returns on an image from before E, with its old `members/`. B, C and D have never heard of E, so only A seems to be missing. 0.8.0 would have waited for A.

The same mistake had two more forms. A node that is undrained is as unknown as one that is added. And after a drain down to three nodes, or once a change of voters begins, gateways mark answers on their own disks, while a node that is cut off still vouches that they are on three.

## The fix

B, C and D give exactly the answers of a harmless restart, so no rule for the voters alone can help. The writers of marks must wait.

1. Such a change puts the nodes that were active until then into the view. No mark counts until three of them have had a *notice*, and then a command clears the list.
2. A node that has had a notice vouches no more for an earlier view.
3. Nodes say which members they vouch among. No word counts unless the voters ask all those of the newest such view.

`MemberChangeModel` runs the real manifest through every short run of joins, drains, undrains, forgotten nodes and changes of voters. Each node then knows any view of the run, or is silent.

| rules | cases | result |
|---|---|---|
| Without 1, as it was | 26 | A loss after one join. |
| Without 2. This was the first guess: mark the joining on three earlier nodes. | 134 | A loss. The logs can hold the joining, and so that mark, while no node has applied it. |
| Without 3 | 458 | A loss. The old image knows of a drain, and excuses a node that the running voter still counts on. |
| All three: 3 and 4 founders with 4 changes, and 5 with 3 | 1,432,614 | No loss. |

## Options weighed by argument

| option | outcome |
|---|---|
| Wait for the third voter again, as 0.8.0 did | Safe and simplest, but one dead voter and one restart stop the cluster. |
| An added node refuses marks until its joining is marked | It needs no new command. But it misses the other two forms, and a node may not know that it was drained. |
| Count drained nodes as missing too | It covers only the undrain, and a retired node would end the gain until it is forgotten. |

## The price

It applies only to three voters among four nodes or more. If fewer than three of the earlier nodes run, an added node does not bring ingest back, as it did in 0.8.0. One of them must be started, if only with an empty disk. `status` names the nodes.
Plans go on only while the newest snapshot is marked. A batch that comes before the leader has told the gateways can be committed and not acknowledged, and then stops them too. That is the likely reason why the process test failed once on busy cores. It now counts before that batch, and a second reader checked the change.
A cluster with a drained voter keeps the rule of 0.8.0. That keeps all three voters on every list, so no list can run out of nodes.

The first process test got a timeout where it expected the cause, since a batch waits silently for log nodes. So the leader now gives the cause, as for a batch that could not be served.

## Elsewhere

Five voters, and three that all answer, follow the rules of 0.8.0, which never count on vouching. What they cannot notice about added nodes is in [the manual](../../docs/catalog.md#what-cannot-be-noticed), and is unchanged.
