package reach.store.engine;

import java.io.IOException;

/// Deletes the generations that are past the horizon, once the runs and the saved tables have them.
record Trimmer(
    Folder folder,
    Views views,
    Applier applier,
    Flusher flusher,
    Committer committer,
    PurgeBudget budget) {

  /// Saving the tables is worth it to drop a log of at least one part in this many of their size.
  private static final int TABLES_TO_LOG = 2;

  /// About what a run takes for a record, to charge the saved tables to the purge budget.
  private static final int RECORD_BYTES = 2;

  /// Says whether it did anything.
  boolean trim(long horizon) throws IOException {
    Index index = views.index();
    long expired = Math.max(views.oldestRead(horizon), index.totals().imported());
    if (index.trimmedTo(expired).history().size() < index.history().size()) {
      return committer.exclusively(
          view -> {
            try (var none = new NewFiles(folder, views::isClosed)) {
              committer.commit(view.index().trimmedTo(expired), none);
              return true;
            }
          });
    }
    if (!isWorthEnding(index, expired)) {
      return false;
    }
    applier.endGeneration();
    flusher.flush();
    return true;
  }

  /// A store that changes slowly would otherwise keep old changes until its memtable fills.
  private boolean isWorthEnding(Index index, long expired) {
    long bytes = 0;
    boolean any = false;
    for (Generation generation : index.afterTables()) {
      any |= generation.first() <= expired;
      bytes +=
          generation.last() <= expired
              ? generation.logBytes()
              : generation.log().offsetBefore(expired + 1);
    }
    if (!any) {
      return false;
    }
    if (TABLES_TO_LOG * bytes > index.tablesBytes()) {
      return true;
    }
    long records = (index.tablesBytes() + bytes) / RECORD_BYTES;
    return MergePlanner.logsHoldBackPurge(index)
        && budget.spend(records, MergePlanner.storedIn(index));
  }
}
