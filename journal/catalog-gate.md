# The catalog's start-up gate

Raft assumes that a disk remembers. Earlier trials with Ratis lost 100 of 150 acknowledged writes
when one voter came back on an old disk, and a voter cannot tell that its disk is old. So every start
is treated as a loss of memory.

## What a voter may have forgotten

It made three kinds of promise: it acknowledged entries, it voted, and by entering a term it promised
to refuse earlier leaders. The `Floor` has one bound for each, and `GateTest` shows that dropping
any one breaks safety. The hard part is that a forgotten promise lives on in another process. A
leader still counts the acknowledgement, and a candidate still counts the vote.

| option | outcome |
|---|---|
| Pause elections, refuse votes in a gRPC interceptor | Not built. In Ratis's source a paused follower that times out becomes a candidate with no election and no timer. We wrap the RPC layer instead, in both directions. |
| Copy the best log before starting Ratis | Not built. It needs a second way to write Ratis's log. With a floor, Ratis does the copying. |
| Enter once the newest leader and a majority have answered | Built, and **wrong**. |
| Enter when everyone has answered; otherwise move those who did to a new term first | Chosen. The election is paid only when one voter restarts while another is down. |

I had argued the third option safe on paper. The exhaustive check broke it in ten steps with five
voters. L leads term 1. Y stands in term 2 and gets B's vote. B loses its disk, polls L and two
others, hears only of term 1, and helps L commit. Y then gets one more vote and leads without the
commit. Having the leader commit a no-op would fail in the same way. Removing the shortcut also
made `Gate` shorter.

The check's next complaint was its own bug. It demanded that a late leader of term 2 hold an entry
of term 1 that was committed only in term 3, in a run with no restart. Raft promises this only to
leaders after the committing term, and the check now says so. The corrected check still finds the
run above.

| voters | terms | restarts | states | result |
|---|---|---|---|---|
| 3 | 3 | 2 | 416,444 | safe |
| 5 | 2 | 1 | 211,219 | safe |
| 5 | 3 | 1 | 6,116,681 (98 s) | safe |

The model has one forgetful disk in a run and one entry in a term, and a poll reads all its voters
in one step. With the gate switched off, the four tests of a forgetful voter on real servers fail too.

One trade remains. Four restarted voters of five must carry on without a dead fifth, and that looks
exactly like two old disks beside a cut-off holder of the newest write. We carry on after 3 s, and
the manual said to restore one disk at a time. [Witnesses](old-disks.md) have since told the two apart.

## Ratis

- **A sitting leader did not repair a follower whose log went backwards,** because its appender never
  goes below the match index. Transferring leadership works but stalls everyone. Overriding one
  method of the appender does not.
- **Its snapshot transfer copies every file,** which would be 1 GB of names each time. We take only
  its notice, and fetch the checkpoint and the missing names ourselves.
- From reading the source, not from a failure: followers append outside the lock that guards the
  term; a heartbeat that names no entry commits entry 0; and granting a pre-vote restarts the election
  timer. `Doorman` works around each.

## Bugs that tests found

- **A leader whose entries were stuck stayed in office.** A proxy held the replies on its busy
  connections, and commits stopped for the whole 40 s of the trial. I blamed the pre-vote timer, fixed
  that, and nothing changed. The logs showed that heartbeats had a connection of their own, which
  still worked. With one connection, ten trials recovered in 1.2 to 1.5 s.
- A voter that was still copying names told readers that there were none. It now refuses.
- When Ratis had begun to close itself, our `close` returned at once, and the disk check ran beside
  the old server. It now waits.
- **A follower acknowledged an entry that it never stored.** A flood of plans caused three elections in 3 s, and one voter then
  refused every append for good while looking healthy. Ratis 3.3.0 queues a follower's appends in a chain of futures, so one
  failure fails all later ones. Worse, it takes a request for a repeat if its first index is already queued, whatever its
  term, and reports success. `AppendOrderTest` shows that on the old code: a new leader's entry is acknowledged, and the old
  leader's stays. No run had lost a batch to it, but one could. I had read this code before, and guarded only against votes.
  Turning the queue off is not enough, since two leaders' appends can then cross, and a repeat is answered before it is synced.
  `AppendLine` takes requests one at a time, and holds each reply until the entries are on disk.
- **That line could stall for good.** Ratis empties its queue of writes when it installs a checkpoint, and never ends their futures,
  so every later reply waited behind them. It was found by reading. A backlog of 200 writes did not show it, since the disk was too quick;
  holding the writer's thread did. The line now fails the open requests at an install. A timeout would have been simpler, but a reply that
  stops waiting could acknowledge an entry that is not synced.

## Measurements

Separate processes on one shared 32-core machine, mutual TLS, 300 MB heaps. These came from a
throwaway driver. Rows marked * predate the single connection and our own pre-vote.

| | load average | result |
|---|---|---|
| commit, 1 client, 3 and 5 voters* | 6 to 16 | p50 2.6 and 2.9 ms, p99 4 ms |
| commits, 16 clients, 3 and 5 voters* | 6 to 16 | 3,100 and 2,000 a second |
| commit, 1 client, 3 voters | 155 | p50 12 ms, p99 31 ms |
| leader paused, 6 trials | 155 | 0.7 to 0.8 s |
| leader killed, 6 trials | 155 | 0.9 to 1.4 s |
| leader killed under writes, 5 voters | 107 | up to 1.7 s |
| 3 voters and 8 busy loops on 2 cores, 30 s* | 230 | no election |
| 1,000 MiB of names | 116 | 69 MB/s; small commands meanwhile p50 53 ms, p99 308 ms |
| restart, and rebuild from empty, with those names | 116 | 6 s and 11 s, JVM start included |
| the leader's writes fail (file size limit) | 60 to 120 | 0.8 s stall; back 0.7 s after the limit was lifted |
| 16 kills, with wiped, old or damaged disks, under writes | 100 to 220 | a counter never went back in 40,000 commits |

Killing the leader first cost more than pausing it (median 1.07 against 0.80 s), probably because
fresh voters had never dialled each other. Each now sends one idle pre-vote when it has caught up.
The next run, with five voters, had medians of 0.77 and 0.70 s.
