package reach.catalog;

/// An entry of the Raft log, ordered as elections order logs: by term, then by index.
public record Position(long term, long index) implements Comparable<Position> {
  /// The end of an empty log.
  public static final Position NONE = new Position(0, -1);

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public long era() {
    return Era.of(term);
  }

  boolean atLeast(Position other) {
    return compareTo(other) >= 0;
  }

  public Position max(Position other) {
    return atLeast(other) ? this : other;
  }
}
