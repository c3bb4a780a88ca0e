# After every node was killed, plans waited over 30 s for the names

This is fixed for a gateway that has its copy of the names, and open for one that has none.

**Found by** our own [fault runs](../outage.md#plans-that-wait-through-a-start).

**How it showed.** With 30M names and a core for each node, the last waiting plan was answered after 35 to 49 s, and some got 429 first.

**Cause.** The gateway's core was never idle. Of 32 core-seconds, unpacking and indexing names took 9, and the plans' threads 10. We had put those 10 down to sorting and planning, but a profile showed 6 of them reading names.
Most segments had one pair, so each plan compared every name in its pool to break ties.

**Fix.**

- A gateway copies its scratch files in the background (`NameKeeper`). The next start unlinks the copies and takes them as its own, so a running node still maps nothing that another program can cut or damage.
  It uses them only if they pass their checksums, the catalog's log begins with the entries that they came from, and each name passes its own checksum. Otherwise it replays the log, as before.
- It keeps each chunk's order, sealed with a hash of the chunk's names (`KeptOrders`). Their number tells the index how large to start.
- Ties are broken by those orders, which reads a few names a chunk.
- The next entries of the log travel while the last are added.

**Measured.** A voter with the log, a gateway and a shard node had a core each. There were 30M names of about 34 bytes, and 40 plans on prefixes waited from the moment the nodes were started.
Other work kept the rest of the virtual machine busy, so the same steps took up to 1.7 times as long from run to run. The old and final builds gave the same picks.

| build | longest wait, s | the names' thread, core-s |
|---|---|---|
| before | 35.4, 34.5, 38.1, 44.8 | 9.9 to 14.4 |
| kept orders, and ties by them | 27.5, 28.6 | 7.2, 7.9 |
| and fetching ahead, which is also a start with no copy | 30.2, 25.5, 26.4, 27.7, 32.8, 34.0 | 6.3 to 11.3 |
| and a prototype of the copy | 21.6, 22.0, 26.2 | 3.1 to 4.6 |
| final | 25.0, 25.7 | 4.5, 4.0 |
| those two, with the copy out of the page cache, though the host may have cached it | 27.3, 24.9 | 4.3, 5.7 |

With up to 80,000 pairs a second arriving too, the wait went from 34.4 s to 27.0, 27.5 and 26.8. With two gateways, 80 plans, and one core for both other nodes, it went from 49.0 and 36.7 s to 27.1, and to between 34 and 40 with no copy.
No start with a copy refused a plan once it listened. Orders and ties were not timed apart. The gain of fetching ahead is within the noise: the gateway was idle for 1.0 s and not 1.4, or 5.4 and not 8.2 with the busier voter, in one run each.

**Cost.** The copy takes as much disk again as the names, 1.3 GB here, and is written after every start. It is deleted once that is over a quarter of the spare room. The orders take two bytes a name.

**Wrong guess.** We hoped that orders and ties would do, with no copy. They did in the first two runs, and not in three of the next six. Much of the spread is this virtual machine's first touch of memory, which took 1 to 6 s.

**Options that lost,** none built. Mapping files that keep their names needs no second copy, but cutting one would stop the node. Keeping the index too would save about 2 s, and would be written whole each time.

**Still open then,** and [mostly closed since](../catching-up.md#starting-from-disk). The copy is made from 30 s after a start, and took 23 s more. A gateway that is killed before that, or has a new or nearly full disk, replays the log. The margin is also thin: about 10 s go to starting and compiling the JVM, and neither 40M names nor a cluster of many nodes was run.

**Tests.** `KeptNamesTest`, in which `aRestartSoonAfterAnotherReplaysNothing` is expected to fail, `KeptOrdersTest` and `TiedNamesTest`.
They replace a test that asked a restart not to read the log, which it must do to check the copy. On real nodes with 1.2M to 1.5M names, exact counts stayed right through a roll to 0.7.0 and back, and with the copies cut under a running gateway.
