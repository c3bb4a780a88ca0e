# The server's size

## The problem

A review of 0.3.0 found about 180 time constants in the server, nearly all private and many without a reason. The aim was a server with fewer
time constants and fewer lines than 0.3.0's. It has fewer constants, and 44% more lines.

## Counting

A *time constant* is a line that states a length of time as a number, in a `Duration` or in a constant whose name has its unit.

```sh
count() { find "$@" -name '*.java' | xargs cat | awk '/Duration\.of[A-Za-z]+\([0-9]|(MILLIS|NANOS|_MS)[A-Z_]* = [0-9]/ { t++ } END { print NR, t }'; }
count server/src/main/java
# In a checkout of 0.3.0:
count src/main/java/reach/{catalog,cluster,control,deputy,gateway,history,host,log,manifest,names,node,rpc,shard,solver}
```

| | lines | time constants |
|---|---|---|
| 0.3.0 | 19,731 | 172 |
| 0.3.0 without `history`, which an earlier count left out | 18,413 | 157 |
| 0.4.0 | 26,621 | 199 |
| with backups and the changes below | 28,143 | 134 |
| 0.5.0 | 28,472 | 133 |

In every tree this misses a handful of numbers that are passed straight to a library.

## The choice

- **Shared times have one name and one reason,** in `runtime.Timing`. Two constants were joined only if they had the same purpose and the same value. The one
  exception is a voter's warning, which now repeats after 10 s and not 15 s. The constants that remain are mostly tuned, such as the rules for hedging
  replicas, or are promises to clients. Rounding those to shared values would need the runs on a large cluster again.
- **Forwarding and repeated plumbing went,** about 300 lines: two layers around the name table, a second ranking of nodes by health, nine interfaces that Commons IO
  has, and code that only tests used.

## Where the lines went

Each row is the net growth of the server's files in that feature's main commits.

| since 0.3.0 | lines |
|---|---|
| Idempotency keys, replacing, deleting and erasing | 1,505 |
| The catalog's safety: voters that stay alike, slow leaders, recorded losses | 1,360 |
| Backup and restore | 1,348 |
| The stream, less the loans that it replaced | 1,195 |
| Splitting the catalog, standard names, invariants and one hedger | 776 |
| Unmatched names, and searches by many prefixes | 376 |
| Repairs on full disks, and drains that can be undone | 307 |
| The certificate authority, which moved in from the commands | 192 |
| Converting the replicas of 0.3.0 | 292 |
| The access log, and a stop that finishes uploads | 218 |
| Refusing batches that would save wrong pairs | 217 |
| Catalog reads without a log entry, and names pushed to gateways | 138 |
| Pacing the scrub | 111 |
| Splitting three classes that each did several jobs | 104 |
| Loads that pass slow log nodes | 88 |
| The changes under [The choice](#the-choice) | −295 |
| Removing the standing sketches, which took 3,774 lines from all modules together | −300 |
| All smaller changes | 1,109 |

Getting under 0.3.0's size would take removing features or promises. The largest that a small cluster could do without are the defence against voters' old
disks (`catalog.recovery.history`, about 1,400 lines) and the deputies (about 700). The first is a published guarantee, and the second was
[built because the leader was saturated on 281 machines](catalog-load.md).

## Wrong guesses

- I expected dead code. A scan of the compiled classes for methods that nothing calls found one in the server, and four that only tests call.
  The largest of those moved to the tests.
- A second reading of the whole server looked for code that was dead or written twice, and left it larger. It found one field of a message that nobody read, a fallback
  for 0.4.0, a method that only tests called, and two copies of the rule for choosing log nodes. Splitting `Voter`, `ManifestClient` and `ManifestMachine` added more than those took away.
- I expected the four hedging policies, or `Signal`, `Watermark` and `LongPoll`, to overlap. They shared only the ranking above. Each of the others has a rule that
  no other has.
- Jetty's decoder of query strings would have saved 15 lines in `Search`. On 400,000 random queries, 1,724 were refused by one decoder and not by the other, or were read
  differently. For example, Jetty drops a last parameter whose name is broken UTF-8. So `Search` keeps its own.
