# Upgrading a failure domain at a time

A restarted shard node counts as a copy only once it has read its data back, and the manual said to wait for health after each node. At production's size that is 600 times 11 minutes, or 110 hours. All figures here are calculated.

| option | three domains take | against |
|---|---|---|
| Trust a replica that was stopped cleanly | 5 hours | Nodes have no orderly stop, and a disk can go back while its node is down. |
| Go node by node, and do not wait for the scrub | 5 hours | The older release's status cannot tell a replica that is being verified from one that has not opened. |
| Restart any nodes that share no group | under an hour, with any domains | The older release's gateways do not give the placement, and the first turn has only those. |
| **Restart a domain together, and wait for health** | under an hour | A cluster that names no domains gains nothing. |

The choice keeps every margin, since the loss of a domain is promised and tested already. `reach upgrade --next` works out each turn from the status, and gives one node where a domain has most voters, every gateway, or too much of the log or the replicas.
StatefulSets replace one ready pod at a time, so those of the zones now wait to be deleted.
