package reach.catalog.recovery.history;

import java.util.Optional;
import java.util.function.Supplier;
import reach.base.Refusal;
import reach.catalog.LogPosition;
import reach.runtime.Stamps;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A stamp is the node's history and [CommitMark]. A node talks to no catalog that lacks its mark,
/// so a stamp holds if the mark that the node started with covers it. One of an earlier era may be
/// from a line of the log that was lost.
final class MarkStamps implements Stamps {
  private final CommitMarkStore marks;
  private final Supplier<Optional<String>> history;
  private final LogPosition firstSeen;

  /// Make it before the node has heard from any other.
  MarkStamps(CommitMarkStore marks, Supplier<Optional<String>> history) {
    this.marks = marks;
    this.history = history;
    firstSeen = history.get().isPresent() ? marks.saved().seen() : LogPosition.NONE;
  }

  @Override
  public byte[] make() {
    LogPosition seen = marks.mark().seen();
    marks.save();
    var out = new WireWriter();
    out.writeText(history.get().orElse(""));
    out.writeLong(seen.term());
    out.writeLong(seen.index());
    return out.toBytes();
  }

  @Override
  public boolean holds(byte[] stamp) {
    return covers(firstSeen, stamp);
  }

  @Override
  public boolean isOutdated(byte[] stamp) {
    return !covers(marks.mark().seen(), stamp);
  }

  private boolean covers(LogPosition mark, byte[] stamp) {
    try {
      var in = new WireReader(stamp);
      boolean sameHistory = history.get().equals(Optional.of(in.readText()));
      var seen = new LogPosition(in.readLong(), in.readLong());
      return sameHistory && seen.era() == mark.era() && mark.atLeast(seen);
    } catch (Refusal _) {
      return false;
    }
  }
}
