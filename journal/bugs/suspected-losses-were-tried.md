# Suspected losses and crashes that did not show

**Found by** independent readings of the code and the journal. The runs were on real nodes and crowded cores, once each.

| suspicion | try | result |
|---|---|---|
| With little disk, files of details pile up unmerged. | A shard node has a disk of 48 MB, a file of 2.5 MB with 60,000 names, and 3 MB free. `reach describe` renames 2,000 segments 24 times. Both nodes are killed, and the room is given back. | There were at most five files, and two afterwards. Flushes waited for room. Every name was right. |
| Replies that wait for a slow link fill a log node's heap. | In a network namespace, `tc class add … htb rate 8mbit` takes all that the log nodes' ports send. `reach describe` sends 8 MB, with 1 log node of 128 MB, 6 shard nodes and 72 groups; 1 of 96 MB, 14 and 144; and 3 of 128 MB, 8 and 72. | No node died. Later requests waited, and the cluster was healthy once the link was. |
| The same, for replicas that are behind. | 8M pairs are loaded while 8 shard nodes with 72 groups are paused. They catch up through that link from 3 log nodes of 96 MB, and are paused six times more. | The same. |
| A very large revert overwhelms its gateway. | `reach generate --pairs 24M --shape deep`, 70 groups, heaps of 600 MB, and a revert of every prefix beside a fenced feed. | Filling took 10 s and the commit 4 s. It changed exactly the one wrong pair, and lost none of the feed. The feed waited up to 3.1 s. A second run took 14 and 5 s, and the feed waited 5.0 s. |
| Tokens that 0.7.0 issues during a roll outlast `--new-authority`. | This release replaces the authority of a 0.7.0 cluster, and one of three nodes starts on 0.7.0 again. That one issues tokens with and without a key, and by a token from before. | They and the earlier token worked only at that node, and nowhere once it was upgraded. None could have this release issue another. By the code, an authority that 0.7.0's `configure` makes ends no token, as the changelog says. |
| A repeat is made twice once its key has expired. | `FencesTest.noRepeatIsMadeTwiceAsHoursPass`, since it needs hours. | Each fenced repeat was replayed, or got `key-expired`. |
| A load is committed after its pairs have expired. | Read only, beside `CorrectionsTest.theLeaderAbandonsALoadThatIsLeftOpen`. | The catalog orders an expiry and a commit, and refuses the later. A replica drops pairs early only once the catalog says that the load has ended uncommitted. |

The transport still allows replies 256 MiB in any heap. They probably stay far below that because each replica has one poll, whose replies shrink when one fails. A restore through a slow link was not tried, nor the largest revert.

The revert's try did show [a full heap](many-replicas-fill-a-small-heap.md) and [a long turn](reverts-turn-outlasts-its-gateway.md).
