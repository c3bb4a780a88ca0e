# What corrections cost

These are the trials behind [the manual's figures](../docs/loading.md#what-corrections-cost), from before 0.9.0. The sizes are one shard group's share.

```sh
./reach up --dir D --nodes 1 --groups 1 && scripts/time-corrections D    # in a checkout
```

The node had a 2 GiB heap and 20M other pairs, and shared six cores of an AMD EPYC with the commands.

| change | the command, median s | longest wait of a plan in each trial, s |
|---|---|---|
| none | | 0.03, 0.02, 0.03 |
| replace 150,000 households, all new | 2.8 | 0.44, 0.31, 0.18 |
| replace 1,500,000, a tenth new | 4.0 | 0.21, 0.41, 0.31 |
| replace 1,500,000, all new | 4.0 | 0.48, 0.58, 0.68 |
| replace 15,000,000, all new (from a later run, on overloaded cores) | 25 | 4.0, 3.3, 2.5 |
| delete a provider of 10,000 segments and 3M pairs | 3.8 | 0.79, 0.37, 0.48 |
| delete one of 100,000 segments and 30M pairs, which the command splits | 11.5 | 0.32, 0.36, 0.32 |
| erase 10,000 households of 20 pairs | 2.6 | 0.05, 0.07, 0.28 |
| erase 100,000 | 3.1 | 0.63, 0.81, 0.90 |
