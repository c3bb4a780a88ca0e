# Suspected hangs that did not show

**Found by** a reading of the journal, which had seen or feared each once. The runs are of `scripts/faults run --nodes 7 --planners 4 --households 300000 --minutes 0.5`, on shared cores. Each played its fault once, so they are weak evidence.

| suspicion | try | result |
|---|---|---|
| A flood leaves queries with no reply. | `--faults flood --long-tail --think-ms 500 --seed 22` | Every promise was kept. |
| A returning node gets its groups back too slowly. | `--groups 72 --faults long_death --think-ms 200 --seed 124` | Every promise was kept. The cluster was whole 70 s after the kill. |
| Replies that wait for a slow link fill a log node's heap. | Read only. | The transport allows them at least 256 MiB, so it does not protect a heap that small. |

These had runs of their own, once each.

| suspicion | try | result |
|---|---|---|
| A roll of 24 nodes does not end. | Each gets `SIGTERM` and is started, and the next follows once `status` is healthy. Two planners run, beside 5,000 rows a second. | It took 127 s, and at most 6 s a node. No running gateway refused anything. The first run had full load, which was not tried, so its cause may have been [the full feed](full-feed-blocks-status-and-moves.md). |
| A pause on cold JVMs costs 22 s. | `scripts/faults run --nodes 6 --groups 72 --planners 8 --think-ms 200 --households 300000 --minutes 1.5 --faults pause_leader,pause_one --changes add,remove,mix --seed 124` | Every promise was kept. In seven pauses, four of them the leader's, the longest wait was 2.3 s. |
| Requests still wait with [two of four voters dead](half-the-voters-is-no-quorum.md). | A fourth voter is added, and two are killed. | The first count got 503 after 3 s, and later requests at once. Each named the two. |
| [Ending a rule](ending-a-rule-lists-every-name.md) still holds up or kills a replica. | 3M segments of one pair, on a heap of 160 MB. | The command took 4.6 s and the next count 1.6 s, about as for setting the rule. No node died. 40M segments were not tried. |
