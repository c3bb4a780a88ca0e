package reach.catalog;

import java.util.List;

/// The cluster's nodes, as a memory of the catalog that is kept apart from the voters' logs.
@FunctionalInterface
public interface Witnesses {
  /// Asks those that have not yet answered for this term. Each first promises to take no more notes
  /// of an earlier [Era], so what it does not report will never be acknowledged on its word.
  Testimony hear(long term);

  /// All the answers so far.
  ///
  /// @param newest the newest committed entry that any has seen
  /// @param witness who saw it
  /// @param promised the latest term that any has made its promise for
  /// @param awaited the silent nodes, while they are too many or may be merely late
  record Testimony(Position newest, String witness, long promised, List<String> awaited) {
    public static final Testimony NONE = new Testimony(Position.NONE, "", 0, List.of());
  }
}
