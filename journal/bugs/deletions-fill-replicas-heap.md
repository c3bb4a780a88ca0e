# Deletions filled the heap of a replica that was catching up, or had a reader open

**Found by** independent tests of the store and of stress. A node that was paused during 120 deletions died as it caught up. Two nodes died
when four large segments were deleted during slow counts. Once, six quick deletions killed a small node with neither.

**Causes.**

- A replica tested for congestion only between polls of the log. A deletion is a few bytes, so one poll brought them all, and their memtables piled up.
- Sizes and degrees change in place, and a reader undoes the later updates, each of which links to the next. So one reader kept every later change
  in the heap. The views of a flush, of the building of a filter and of the joining of history did the same.

**Fix.** `Applier` makes room before each snapshot of a call, as it did between the parts of one. `Tables` cuts the links into a generation once
that is written as runs. A reader that meets a cut makes its counts afresh, from those runs (`LastingCounts`), and the history is not trimmed past
an open reader. What a reader holds is so a few memtables, however much changes meanwhile.

**Not taken.** Refusing or restarting the overtaken query would starve slow queries under steady ingest. A cut after so many records could
have cut the links that saving the tables needs, which a cut by written generations never does.

**Elsewhere.** Commits of loads and erasures take the same two paths.

**Cost.** A replica that catches up waits for its flushes. An open reader delays a purge for as long as it runs.

**Tests.** `BoundedHeapTest`, in the cases `CATCHING_UP_ON_DELETIONS` and `READING_ACROSS_DELETIONS`.
