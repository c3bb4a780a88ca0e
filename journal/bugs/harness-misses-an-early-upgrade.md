# The harness did not notice that a fault had upgraded a gateway

**Found by** the first roll of a loaded cluster from the real 0.7.0:

```sh
scripts/faults run --roll-from OLD/reach --nodes 6 --planners 3 --think-ms 400 --households 300000 --minutes 1 \
    --changes add,remove,mix,replace,delete,erase --reverts --details --seed 811
```

**How it showed.** `SNAPSHOTS` was broken 17 times, by pins that got 410 for lack of the old solver. Every other promise was kept.

**Cause.** The product was right. The nodes' logs show that `OLD_DISK` had restarted the last old gateway on the new release, ahead of its turn. The harness still recorded the old solver for it.

**Fix.** The harness records the solver of each gateway that a fault restarts. The checker, its limits and the seed are unchanged, and the same run then kept every promise. An independent reader found that the first form excused a gateway from the start of the fault, so it is now recorded at the kill.
