# Counting failure domains

Three copies were any three nodes, and [a site took a batch with it](bugs/copies-in-one-domain.md). `Layout.quorum` now says once what counts as saved.

## Blocks and marks

| option | against |
|---|---|
| Three domains | Ingest stops with one of three. |
| Two of the domains that answer | A gateway that is cut off sees the same as one whose other domains are lost. |
| Two wherever there are two | A cluster in two sites would stop with either. It has no safe majority of voters anyway. |
| **Two, where the log nodes that are not drained span three** | A batch waits for one far link. With two domains gone, ingest waits for their drain. |

The hedger had to learn the rule too, or it would spend its candidates on the near domain. The figures are from nine nodes in three sites, on a busy machine, twelve batches each:

| links | batch | any three nodes | two domains, first attempt at it |
|---|---|---|---|
| one site's uplink at 1 Mbit/s | 20,000 rows | 1 to 3 s, in one domain | 3.9 to 5.9 s, but 37 and 84 s twice |
| 80 ms, 50 Mbit/s | a million rows | in one domain within two batches | 2.7 to 11 s |

The wrong guess was that one longest delay is enough before a second copy goes to a far domain. It shared the link with the first two, and an attempt that ran out of time began again from nothing. Now each copy under way adds a longest delay, and each attempt gets as much more time as those before it took. With both changes, the first row's twelve batches took 3.3 to 6.5 s, in one run. They were not measured apart.

The fault harness had a fault for this, `lose_slow_domain` (4ba6aba6), which was removed. It passed on 0.8.0, since its small blocks crossed the slow link before their commits. With a batch of 100,000 pairs it did show the loss on 0.8.0.
But with this fix, that batch was not acknowledged in two minutes at 1 Mbit/s, and its gateway could hardly reach the voters meanwhile, probably because timed-out copies were still queued on the link. The other domains went on, and nothing was lost. Each was one run on a busy machine.

## Replicas

Truncation already waits for every holder, so it rests on one domain only if moves have put all the holders there.

| option | against |
|---|---|
| Move freely, and keep the log while a group is in one domain | It protects nothing unless the old folder is kept too. A cluster that grows from one domain to three would keep its whole log until every group had moved. |
| **Never move a group out of its second domain** | While no node outside the first has room, the group has two live copies, and the log grows. |

## What still counts only nodes

- **A new era** waits for all but two log nodes. Doing without a whole domain would need every mark to have been written under this rule, and an old disk cannot show that.
- **Raft** counts voters. `configure` warns if one domain has most, but a change of voters is not refused for it, since that is the repair after one of three domains is lost.
- **An answer** falls back on its gateway's own mark, as plans must go on without log nodes.
- **The two marks outside the voters** guard against old images of the voters, not against a lost domain.
