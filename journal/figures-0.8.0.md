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

## With the pursuit

200M wide pairs, alternately and as above, with seed 9861. Other tenants took cores from 0.7.0's first run.

| build | p99, s | plans a second |
|---|---|---|
| 0.7.0 | 2.99, 1.78, 1.55 | 49, 73, 82 |
| `8bcdb93c` | 3.44, 2.83, 2.50 | 40, 50, 54 |

The manual's other rows were then measured once each, with a warm-up of 30 s and a window of 20 s: deep, gentle and small 200M on `857e5d4b` with seed 9881, and flat 200M and wide and small 2B on `da545b6b` with seed 9882.
At 2B wide pairs the p99 is 6.1 s, where a build before 0.7.0 had 2.1 s. On small 2B pairs with every target new, it is 19 s against 3.9. 0.7.0 itself was not run beside them.
The comparison with exact greedy did not run, by a mistake in its command.

These were the manual's rows before, from builds before 0.7.0's last changes to the planner. Their worst quality at 200M was 99.2% to 99.3%.

| pairs | shape | p99, s | median, s | longest, s | plans a second |
|---|---|---|---|---|---|
| 200M | deep | 0.79 | 0.46 | 5.5 | 169 |
| | gentle | 1.8 | 0.81 | 7.0 | 93 |
| | flat | 3.2 | 1.2 | 6.0 | 61 |
| | small | 2.4, 1.9, 1.6 | 1.2, 1.0, 0.89 | 9.2, 8.9, 6.9 | 62, 76, 88 |
| 2B | wide | 2.1 | 1.2 | 5.0 | 63 |
| | small | 18.2 | 2.1 | 29.7 | 29 |
