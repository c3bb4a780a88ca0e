# Restarting while a node is down

Two ordinary events stopped everything.

1. With three voters, one that was down and another that restarted. The restarted one may be on an old image, and the two that are left cannot tell.
2. After a power cut, one dead machine, if any voter's log ended in [a torn write](bugs/torn-raft-write-halts-the-catalog.md). Among 1,000 machines, one is likely to stay dead.

The condition was that nothing which is safe now may become unsafe.

## Two of three voters

A and B commit, C misses it, A dies and B returns on an image. Only evidence on a third node can show that. The options were weighed by argument, and only the last was built.

| option | outcome |
|---|---|
| Five named witnesses in the view, of which three mark each commit and all but two answer | Ingest would need three of those five, where any three log nodes do today. It is a second set to change, as voters are changed. |
| Any bare majority, with today's marks | Unsafe where today is safe. With every disk restored but the dead voter's, it goes on and loses batches. And a plan may show a snapshot that only its gateway has marked. |
| Shrink to two voters while one is dead | Then the dead one's return no longer helps if another dies. |
| Give the dead voter's vote to the fourth node | It takes `dead_seconds`, and changes the voters unasked. |
| Let the others record that one voter is excused, and allow lone marks only then | It would keep plans going when two of four nodes fail one after the other. It is a second protocol for that one case. |
| **Go on only if all nodes but two vouch for their marks** | A node vouches once it has read the catalog since it started. A mark is on three nodes, so one of them vouches for it. This assumes nothing of any disk. |

It needs answers to be marked on three nodes too, and not on the gateway's own disk. So it applies only to three voters among four nodes or more, from format level 9.

**The price.** If two of four nodes fail while a commit is still unmarked, plans are refused until a third node is back. Before, they went on. Gateways mark the newest snapshot twice a second, so a quiet cluster still answers.
Three nodes in all keep the old rule, since with one down they could mark nothing.

| model | states | result |
|---|---|---|
| 3 voters, 4 terms, 3 old disks | 2,420,195 | No marked commit is lost, and no term has two leaders. |
| 3 voters, 4 terms, 2 restarts on whole disks | 796,632 | No commit at all is lost. |
| 4 to 6 nodes: any three hold the mark, and each other node runs, is old or is away | every case | The voters never go on without the batch. |

If the restarted voter really is old, a commit that no client heard of can be lost. The dead voter then halts the catalog when it returns, as with five voters.

These models had fixed members, and so missed [a loss after the members change](bugs/two-voters-miss-an-added-node.md).

## A torn write

A log that is cut at a torn write is just an old disk that looks whole, which the rules already allow for: the marks show any acknowledged commit that it lacks. It made a new era wait for every node because it shared its state with files that are known to be copies.
A copy is a sign that other machines were restored too, and a torn write is not. So it now counts as whole, which removed a rule.

What that gives up cannot be kept. Images of running machines may happen to be torn, and then used to wait for a node that is away. They now behave like images that are not torn, since they give exactly the answers of a power cut.
