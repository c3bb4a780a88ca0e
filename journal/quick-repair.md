# Quick repairs, and not too many

## The problem

A lost replica was copied one chunk at a time, at up to 80 MB/s. The copy was then opened and scrubbed, with its counts, and opened and read back once more before it counted. For 64 GB that was an estimated 34 minutes, and any interruption began it again.
Nothing limited how many groups were copied at once, so a site that was cut off for a minute had a third of all replicas copied.

## Copying

| change | why |
|---|---|
| Up to six chunks are in flight, in a window that grows while they come within 0.5 s. | A fixed 12 MB would queue for minutes on a thin link, and the lease would end. |
| No fixed rate. A source sends 80 MB/s only while queries take all its cores. | The limit protected queries, but also held on idle nodes. |
| The index comes first, and each file is synced and checked on another thread while the next arrives. The replica then opens as verified. | A copy whose checksums pass equals its source. The counts are left to the routine scrub, so a source's wrong count is now found later, and not by its copy. |
| Runs that are staged stay, even across a restart, and are checked like the others. | Only runs: a change log keeps its name while it grows. Replicas have different files, so a copy resumes only from the same source, and sources are tried in a fixed order. |

An interrupted copy counts as progress only if it got further than any before it. Otherwise a node that can never finish would keep its move for ever.

A replica of 197 MB in 12 files was copied over loopback, with seven nodes on three cores of a busy machine and no queries. The builds took turns, three times each, on a node that had just started. `dd` with a sync wrote 810 to 880 MB/s there.

| | all bytes arrived, s | counts as a copy, s | the target's CPU, s |
|---|---|---|---|
| before | 3.4, 3.3, 3.4 | 9.1, 8.9, 9.3 | 11.9, 11.4, 12.2 |
| after | 1.1, 0.9, 1.1 | 1.8, 1.7, 1.9 | 3.2, 2.8, 3.5 |
| after, five times in one process | 0.8, 0.6, 0.4, 0.4, 0.5 | 1.2, 1.0, 0.8, 0.8, 0.9 | 2.2, 1.2, 0.8, 0.8, 0.8 |

So the window and the rate gained 2.3 s, and the checks 5 s. A warm copy reaches about half of that disk, and not the 80% that was the goal. It was not profiled, but the target alone used about a core. No real link and no large replica was measured.
A node that was killed at 93 MB kept its one whole file of 68 MB untouched.

## Limits

| rule | exempt |
|---|---|
| The groups of two hosts are copied at once, or a tenth of all groups. | One host, which never reaches it; drains; a group with one copy left. |
| A silent domain of several hosts waits ten times `dead_seconds`. | The same. |

The first version of the wait forgot the log, which keeps everything while a domain is away: ten minutes of full ingest are 60 GB. On small disks it would have stopped ingest where a prompt repair did not. So log nodes report their room, and the wait ends when a quarter is taken. Below level 9 they cannot report it, and nothing waits.
The timer survives changes of leader, each voter keeping its own, so elections cannot put a repair off for ever.
