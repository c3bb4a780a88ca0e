package reach.catalog;

import java.util.List;
import java.util.stream.Stream;

/// The entries that a catalog has committed, in outline.
///
/// @param ends the last entry of each earlier [Era], oldest first
/// @param head the newest entry
public record Lineage(List<Position> ends, Position head) {
  static final Lineage START = new Lineage(List.of(), Position.NONE);

  /// A node that has been away for more eras than this is taken to hold lost commits.
  private static final int MAX_ENDS = 10_000;

  public Lineage {
    ends = List.copyOf(ends);
  }

  /// Whether an entry that was once committed is among these.
  public boolean includes(Position entry) {
    return entry.equals(Position.NONE)
        || Stream.concat(Stream.of(head), ends.stream())
            .anyMatch(end -> end.era() == entry.era() && end.atLeast(entry));
  }

  /// As much of this as [#includes] needs for the entries of one era.
  public Lineage concerning(long era) {
    return new Lineage(ends.stream().filter(end -> end.era() == era).toList(), head);
  }

  Lineage extendedTo(Position entry) {
    if (entry.era() == head.era()) {
      return new Lineage(ends, entry);
    }
    Stream<Position> kept = ends.stream().skip(ends.size() < MAX_ENDS ? 0 : 1);
    return new Lineage(Stream.concat(kept, Stream.of(head)).toList(), entry);
  }
}
