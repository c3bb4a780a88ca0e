# Founding is an operator's act

**Problem.** A blank catalog founded a history once nine tenths of the members that it knew of had answered and none remembered one. With every founder on a new
machine and the added nodes down, it started afresh and acknowledged batches. `UnseenLossIT` held that as an expected failure. [An earlier fix](bugs/grown-cluster-starts-afresh.md)
had added `members/` and introductions, and each only made the case rarer: the voters get the same answers as those of a new cluster.

**Choice.** The catalog waits for `reach init`. The old rule stays, but can now only refuse. `FoundingRule` has it, so `RecoveryRulesTest` runs it on all 33,033 mixes of six disks.

Only the last of these was built. The others fail by argument, so there was nothing to measure.

| way to give the order | why not |
|---|---|
| A file or flag in a new node's folder | Folders are copied to replacement machines, and the order with them. |
| The leader keeps the order until enough nodes answer | An order that its sender has given up could be carried out much later, on other disks. |
| The command calls the voters itself | It would need a node's certificate and the protocol between nodes. A gateway already checks the founding token without the catalog. |
| A gateway asks the leader, which decides at once and keeps nothing | Chosen. The command repeats it while nodes start. |

**Races.** `Command.Found` already did nothing once there was a history, so the log decides between orders. But clients and gateways both hedge, so one order can arrive twice, and
would be refused for its own success. The leader therefore remembers the key behind each id that it proposed. If the lead changes just then, the order gets `already founded`, which is true.
Deriving the id from the key would survive that, but a script with a fixed key would then give a rebuilt cluster its predecessor's history.

**Drained nodes** used not to be asked. One that answers now refuses the order too, since a drain may not have finished. A silent one still holds nothing up.

## Seven nodes

Five voters on images of their whole machines, with the sixth node away, send the messages of an ordinary restart without that node. No rule can allow one and refuse the other.
With two nodes that do not vote, `CommitMarkQuery` already waited for one, so only the default changed. It costs one more process.

The model had hidden this: `DiskMix` told the rules that no node was awaited. It now asks the real `CommitMarkQuery.indispensable`, and has one or two nodes outside the voters.

| nodes | old images, and every node that does not vote is away | restart without any one node |
|---|---|---|
| 6 | goes on without the batch, which is a stated limit | yes |
| 7 | waits | yes |

**Left as limits.** If every disk goes back, or the voters go back to before the only nodes that know were added, no running disk has a trace. Asking for an order at every restart of most voters
would not help, since the operator knows no more than they do, and a power cut would then need one.
