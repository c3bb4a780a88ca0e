/// An independent check of the five promises on real processes.
///
/// Nothing here imports the product. It is driven through `./reach`, `cluster.json` and HTTP, and
/// judged against a model built from the seed. [reach.faults.Workload] writes every call to a
/// history, [reach.faults.Nemesis] injects faults meanwhile, and [reach.faults.Checker] reads only
/// that history. Clients run on virtual threads; the nemesis and the cluster have one caller.
///
/// ## Faults
///
/// A run plays these by default. `--faults` chooses among them.
///
/// | faults | what happens |
/// |---|---|
/// | `kill_one`, `kill_leader`, `kill_two`, `kill_all`, `long_death`, `crash_loop` | `SIGKILL`: briefly, until the data has moved, or repeatedly during recovery. |
/// | `restart_without_one` | All nodes are killed, and must serve again while one stays cut off. |
/// | `power_loss`, `power_loss_everywhere` | Nodes run on ext4 images, and lose what they had not synced. Only as root. |
/// | `pause_one`, `pause_leader` | `SIGSTOP` for 4 to 8 s. |
/// | `partition`, `one_way_partition`, `flaky_links` | Proxies hold the bytes between nodes, and later deliver or drop them. |
/// | `old_disk`, `empty_disk`, `two_empty_disks` | A data folder is restored from a copy, or emptied. |
/// | `forgetful_voter`, `two_forgetful_voters`, `old_catalog` | Voters lose commits while those that remember are cut off, or all five run on old copies for a while. |
/// | `damaged_files`, `silent_damage` | Files are bit-flipped, cut short, swapped or deleted; in the second, under a running node. |
/// | `full_disk` | A node's disk is filled while another node dies. Only as root. |
/// | `rollout`, `add_node`, `drain_node` | Changes under load, often with a node killed meanwhile. |
/// | `overload`, `flood` | Ten times the clients, or 2,230 for each gateway. |
/// | `skew` | One household joins two million segments during a rebuild. |
///
/// The rest run only if `--faults` names them. Most leave a node half working, and require the
/// cluster to work around it: a slow leader must hand over within 15 s, and after 30 s of a blocked
/// link or a hung disk, other gateways must serve within 15 s.
///
/// | faults | what happens |
/// |---|---|
/// | `slow_link`, `slow_leader_link`, `slow_everywhere`, `thin_link` | One node's messages are 300 ms late, everyone's are 150 ms late, or one node has 10 Mbit/s. |
/// | `slow_leader_disk`, `hung_disk`, `failing_disk` | A disk stalls, freezes, or fails every write. Only as root. |
/// | `dropped_packets`, `lossy_network`, `network_outage` | The kernel drops one node's packets, 2% of all, or all for 60 s. They need root and `nft`, and run in a network namespace. |
/// | `blocked_calls`, `blocked_leader`, `only_raft_reaches_leader` | Calls to a node, from it, or both are held or reset. |
/// | `leader_cut_from_gateways`, `leader_misses_one`, `shards_apart`, `deputies_cut_off` | Some roles cannot reach each other. The last needs `--nodes 48`. |
/// | `gateway_partition` | A gateway is cut off from all nodes, and must refuse quickly. |
/// | `thin_domain_links`, `lose_slow_domain` | A batch of 100,000 pairs crosses 2 Mbit/s between three failure domains, or leaves one at 1 Mbit/s that is then lost with its disks. The run gets nine nodes. |
/// | `lost_spools` | A shard node stays dead until it has spools. One log node then gets an empty or old disk, and a spool is damaged on another. |
/// | `lost_witnesses` | All voters run on old images for a while, and two other log nodes have lost their disks. |
/// | `far_behind` | A gateway sleeps through 24 million new pairs. |
///
/// ## Workloads
///
/// `--changes add,remove,mix,replace,delete,erase` adds corrections with idempotency keys, which
/// producers hang up on, hedge and repeat. The checker replays them in the order of their
/// acknowledged snapshots, so a change that is applied in part, twice, early or late shows as a
/// wrong count. Each answer is also asked for again by its snapshot at every other gateway.
/// `--comparers N` adds planners who ask for `compare`. With `--open-loads 60` one producer always
/// has a load open, each for a minute, so that whole faults fall within it.
///
/// ### Backups
///
/// `--restores N` backs up and prunes throughout the faults, and kills some of those commands
/// early. At the end it restores N backups into new clusters with other groups, and kills nodes
/// meanwhile. Each cluster must answer nothing until it is whole, and then give the old cluster's
/// answers and keep erased households out.
///
/// ### Expiry
///
/// `--expiry` adds pairs that expire over simulated days, while one node's clock is 40 days wrong.
///
/// To move a test cluster's date, make it with `--java-option=-Dreach.test.clock-offsets=FOLDER`. A
/// file there named `all`, or named after a node, holds a duration such as `P30D` that is added to
/// the clock. One move of over two days must be confirmed.
///
/// ## Verdicts
///
/// | verdict | what is checked |
/// |---|---|
/// | `DURABILITY` | Each batch appears whole, no later than its acknowledgement says, and stays. |
/// | `SNAPSHOTS` | No answer is older than one given before its request. Pins are honoured. |
/// | `COMPLETENESS` | Exact counts and gains, every size, and each search's matches equal the truth. |
/// | `HONEST_REPORTING` | Reach is within 2%, quality is at least 95%, and the gains sum to the reach. |
/// | `DETERMINISM` | A repeat is identical at any gateway. A snapshot has one spec, and specs never go back. |
/// | `IDEMPOTENCY` | A repeated key gets its first answer, as a replay. The same key with another body gets 422. |
/// | `HISTORY` | The history has one entry for each change that took effect, other than plain batches and sweeps, and none for any other. |
/// | `INTERFACE` | Statuses and `Retry-After` are as documented, and plans obey their constraints. |
/// | `PROGRESS` | No node stops by itself. A healed cluster becomes whole, and refuses nothing. |
/// | `OVERLOAD_REFUSED` | Every call in a flood gets a reply, and a batch that got 429 is not saved. |
/// | `NO_REFUSAL` | With one node dead or paused, no live gateway refuses, and no backup fails. |
/// | `TOKENS` | A new token works at once on every gateway, and a revoked one stops within a second and for good. |
/// | `SHORT_WAIT` | With one node dead or paused, no wait is 3 s over the p99 between faults. Outside floods, a running gateway is never 3 s past `timeout_ms`. |
@NullMarked
package reach.faults;

import org.jspecify.annotations.NullMarked;
