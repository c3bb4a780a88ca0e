package reach.manifest;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.Objects;
import reach.api.Fence;
import reach.base.Reason;
import reach.manifest.ChangeRequest.Kind;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Keeps a change whose sender has gone from undoing a later one.
///
/// Nothing shows whether a sender has gone. So a change that arrives after one that it could undo
/// is refused, and a sender that is still there sends it again. Time is told by the *mark*, which
/// counts changes. A change yields to fewer others the more often it has been overtaken, so that
/// busy senders cannot starve each other:
///
///     overtaken  it is refused if, since its sender read the mark, a change that it could undo
///     0          was committed
///     1 to 4     was committed by a sender that began since, such as its own successor
///     more       never
///
/// It is always refused once a key from after its mark is forgotten, since that may be its own.
/// The mark leaps when the cluster is founded, restored or loses changes, and all before a leap
/// counts as forgotten.
///
/// In a checkpoint it is the mark, and then two varints for each [Kind].
final class FenceTable {
  static final int MOST_YIELDS = 5;

  private static final long LEAST_LEAP = 1L << 32;

  /// Five hundred leaps stay below 2^53, past which JavaScript cannot hold a mark.
  private static final long LEAP_SPREAD = 1L << 44;

  private static final Verdict OVERTAKEN =
      Verdict.refuse(
          Reason.OVERTAKEN,
          "this change arrived after a later one that it could undo; send it again with the same key and a new fence");

  private long mark;

  /// For each kind, the mark of its last change.
  private final long[] changedAt = new long[Kind.values().length];

  /// For each kind, the mark just after the beginning of the newest sender that made such a change.
  private final long[] joinedAt = new long[Kind.values().length];

  long mark() {
    return mark;
  }

  FenceTable copy() {
    var out = new WireWriter();
    write(out);
    return read(new WireReader(out.toBytes()));
  }

  /// Moves the mark far on, to numbers that a cluster of another name is all but sure not to use.
  void leap(String cluster) {
    mark += LEAST_LEAP + Math.floorMod(Hashing.xxh3_64().hashCharsToLong(cluster), LEAP_SPREAD);
  }

  /// @param forgottenThrough the mark of the newest key that is forgotten
  Verdict judge(ChangeRequest request, long forgottenThrough) {
    Fence fence = request.fence();
    if (fence != null) {
      // A mark from the future was read from a cluster that has since been rebuilt.
      if (fence.seen() > mark || fence.seen() < forgottenThrough) {
        return OVERTAKEN;
      }
      long[] barriers = fence.overtaken() == 0 ? changedAt : joinedAt;
      if (fence.overtaken() < MOST_YIELDS
          && kindsOf(request).stream()
              .anyMatch(k -> barriers[indexOf(k.undoes())] > fence.seen())) {
        return OVERTAKEN;
      }
    }
    Long since = request.noAddsSince();
    return since != null && changedAt[indexOf(Kind.ADDS)] > since
        ? Verdict.refuse(Reason.STALE, "pairs were added meanwhile")
        : Verdict.NEW;
  }

  /// Records a request that has ended. Those of old releases leave no trace, because voters replay
  /// them from different checkpoints.
  void add(ChangeRequest request) {
    if (request.kinds() == null) {
      return;
    }
    mark++;
    Fence fence = request.fence();
    for (Kind kind : kindsOf(request)) {
      changedAt[indexOf(kind)] = mark;
      if (fence != null) {
        joinedAt[indexOf(kind)] = Math.max(joinedAt[indexOf(kind)], fence.began() + 1);
      }
    }
  }

  private static List<Kind> kindsOf(ChangeRequest request) {
    return Objects.requireNonNullElse(request.kinds(), List.of());
  }

  private static int indexOf(Kind kind) {
    return switch (kind) {
      case ADDS -> 0;
      case REMOVES -> 1;
      case SETS -> 2;
    };
  }

  void write(WireWriter out) {
    out.writeVarint(mark);
    for (int kind = 0; kind < changedAt.length; kind++) {
      out.writeVarint(changedAt[kind]);
      out.writeVarint(joinedAt[kind]);
    }
  }

  static FenceTable read(WireReader in) {
    var table = new FenceTable();
    table.mark = in.readVarint();
    for (int kind = 0; kind < table.changedAt.length; kind++) {
      table.changedAt[kind] = in.readVarint();
      table.joinedAt[kind] = in.readVarint();
    }
    return table;
  }
}
