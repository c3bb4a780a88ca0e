# Telling one history from another

The catalog's gate keeps a minority of blank voters from erasing anything. But when every voter is blank, they look
like a new cluster. In a 2-node cluster that takes one lost disk. The catalog would then hand out snapshot 1 and
segment 0 again, while the other node's replicas and dictionary still held the old ones, and nothing compared them.
`accept-loss` had the same hole from the last surviving snapshot on. Both were found by reading, not by a failure.

## Options

None was measured; the choice was about what can be shown to be safe.

- **Compare snapshots: refuse when a replica is ahead of the catalog.** It stops working once the new catalog has made
  as many snapshots as the old.
- **Put a history id in the store's identity.** A foreign replica would count as damaged, and be rebuilt and deleted.
  It also does nothing for a running gateway's dictionary.
- **An id in the commands only.** Shards fetch from log nodes and gateways ask shards without the catalog, so a paused
  gateway could still wake up and ask a replica of the new history.
- **An id in every message.** Chosen. A prefix would copy each block once more, so the id goes in the method's name,
  and a foreign call simply finds no handler. The roles did not change at all.

## What the first sketch missed

- The emptied node agrees with its own new catalog, and would happily answer "no such segment". So founding asks the
  founders first. All must answer below ten nodes; above, a tenth may be dead.
- A voter starts over inside its process, so its machine can change history under a handler. It checks before and after.
- A follower that is replaying its log is still in the old history, and relays commits to the leader. Relays
  therefore use the same qualified names as clients.
- The voter that accepts a loss is often not the next leader. So every voter first promises, on disk, to fork before
  it serves. The price is that accepting a loss now needs all the voters running, and not a majority.
- Refusing every old disk after a fork would make `accept-loss` useless. A replica at or before the fork is sound, since
  names are committed before the blocks that use them. That is checked at start-up, when nothing can advance the
  replica, and the restart also drops the dictionary and sizes.

## Still open

Backups restored on a majority keep the id. Catching that needs a new id for every leader's term, and a record on each
node of how far it got in each. That was built later; see [old-disks.md](old-disks.md).
