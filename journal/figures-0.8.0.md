# What the fixes of 0.8.0 cost

0.7.0 (`87b8d1bd`) and the fixed build ran alternately on one machine with 32 cores of an AMD EPYC, with 80 planners and 2M changes a second. No run had a refusal or a broken promise. No answer was compared with exact greedy.

```sh
./reach up --dir D --nodes 24 --shards 600 --pin-seconds 60
./reach bench --dir D --shape wide --pairs 200M --seed 9812 --phases load,plan --warmup 25 --seconds 15 --ingest-alone 0
./reach bench --dir D --shape small --pairs 1B --seed 9811 --phases load,plan --warmup 30 --seconds 20 --ingest-alone 0
```

| data | build | p99, s | longest, s | plans a second | core-ms a plan | mean pairs scanned |
|---|---|---|---|---|---|---|
| 200M wide | 0.7.0 | 2.30, 1.89, 1.52 | 5.5, 4.2, 3.9 | 59, 76, 85 | 409, 330, 296 | 2.5M |
| | `710fdca5` | 2.67, 2.56, 2.26 | 5.6, 4.4, 4.0 | 52, 56, 60 | 479, 449, 418 | 9.7M |
| 1B small | 0.7.0 | 2.55 | 9.7 | 54 | 449 | 5.8M |
| | `11b5aa3c` | 4.83 | 8.8 | 35 | 706 | 15.5M |
| | with wide lists, seed 9821 | 4.37 | 9.6 | 46 | 584 | 14.2M |

Other tenants took cores from both runs on small data, above all from 0.7.0's, and from its first on wide data. In the fixed build's run on small data, acknowledgements had a p99 of 4.2 s, against 0.3, and 3.2 s with wide lists. That was not traced, and did not show on wide data.

Most of the extra pairs are probably those of trials, which look for hidden families.

## Small data at 2B pairs

We feared that the fixes had taken it past 30 s. Each build ran once, with seed 9831, a warm-up of 30 s and a window of 30 s. Neither had a refusal.

| build | p99, s | median, s | longest, s | plans a second | mean pairs scanned | ingest, a second | acknowledgements' p99, s |
|---|---|---|---|---|---|---|---|
| 0.7.0 | 3.5 | 1.6 | 15.1 | 48 | 7.9M | 1.64M | 8.9 |
| `a5128514` | 6.8 | 3.1 | 22.1 | 24 | 19.8M | 2.08M | 1.6 |

So slow acknowledgements on small data are not new. That build held fewer trials than the release does, since the rule that skipped some gave wrong plans and was undone.
