# A time named the wrong snapshot, and the history lacked the one before a load

**Found by** independent tests of recorded histories, of access, and of a week's work with the manual.

**How it showed.** Each of these reverts exited with 0.

- After one commit under a slow clock, every earlier time named that commit, and a revert kept the bad change.
- `history` printed whole seconds, so a revert to a change's time dropped that change.
- Among 21,000 snapshots, 293 of 1,000 times named too early a one.
- Two loads in one minute had one entry, with only the last batch's snapshot.

The history also listed rules and pin periods that changed nothing.

**Cause.** The search took the last snapshot with no later time, from a list that was thinned, and assumed that times never fall. Only settings outside the log were compared with what was there.

**Fix.** See [the snapshot of a time](../times-of-snapshots.md). `history` prints milliseconds and each entry's `before`. `revert` names the last change that it keeps and the first that it undoes, or the batches that it cuts.

**Cost.** Two bytes of the catalog's heap and one or two of its checkpoint for each snapshot that can be pinned, up to 8 MB. `revert` reads the history first.

**Tests.** `SnapshotTimesTest`, `ChangeHistoryTest`, `HistoryTest` and `ChangeHistoryIT`.
