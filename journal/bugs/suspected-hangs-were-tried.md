# Suspected hangs that did not show

**Found by** a reading of the journal, which had seen or feared each once. The runs are of `scripts/faults run --nodes 7 --planners 4 --households 300000 --minutes 0.5`, on shared cores. Each played its fault once, so they are weak evidence.

| suspicion | try | result |
|---|---|---|
| A flood leaves queries with no reply. | `--faults flood --long-tail --think-ms 500 --seed 22` | Every promise was kept. |
| A returning node gets its groups back too slowly. | `--groups 72 --faults long_death --think-ms 200 --seed 124` | Every promise was kept. The cluster was whole 70 s after the kill. |
| Replies that wait for a slow link fill a log node's heap. | Read only. | The transport allows them at least 256 MiB, so it does not protect a heap that small. |

Not tried: a roll of 24 nodes under full load, the largest revert, and the pause that once cost 22 s.
