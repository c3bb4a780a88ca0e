package reach.manifest.machine;

import static java.util.Objects.requireNonNullElse;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.api.Fence;
import reach.base.Reason;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.Kind;
import reach.manifest.IdempotencyKey;
import reach.manifest.Verdict;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Keeps a change whose sender has gone from undoing a later one.
///
/// Nothing shows whether a sender has gone, but its fence shows when it last was there. So a change
/// is refused if it could undo one that may have begun since, and a sender that is still there
/// sends it again. Time is told by the *mark*, which counts changes. A change is taken to begin as
/// it commits, unless the cluster knew of it earlier. No sender's word is taken for that.
///
/// Busy senders would starve each other by this rule alone. So an overtaken change gets a [Turn].
///
/// The mark leaps when the cluster is founded, restored or loses changes, and bars all before.
///
/// In a checkpoint it is three marks, a [Barrier] for each [Kind], and the turn.
final class FenceTable {
  private static final long LEAST_LEAP = 1L << 32;

  /// Five hundred leaps stay below 2^53, past which JavaScript cannot hold a mark.
  private static final long LEAP_SPREAD = 1L << 44;

  private static final long NO_SENDER = -1;

  private static final Verdict OVERTAKEN =
      Verdict.refuse(
          Reason.OVERTAKEN,
          "this change arrived after a later one that it could undo; send it again with the same key and a new fence");

  private static final Verdict KEY_EXPIRED =
      Verdict.refuse(
          Reason.KEY_EXPIRED,
          "this change was first sent so long ago that its Idempotency-Key may be forgotten, so it is not made again");

  /// When the latest change of one kind began, who sent it, and when the latest of any other sender
  /// began. A sender need not yield to its own: it takes a new number once it gives up on a change.
  private record Barrier(long latest, long sender, long ofOthers) {
    long facing(long asker) {
      return asker == sender && asker != NO_SENDER ? ofOthers : latest;
    }

    Barrier with(long began, long by) {
      if (by == sender) {
        return new Barrier(Math.max(latest, began), sender, ofOthers);
      }
      return began > latest
          ? new Barrier(began, by, latest)
          : new Barrier(latest, sender, Math.max(ofOthers, began));
    }
  }

  private long mark;
  private long leapedTo;
  private long addedAt;
  private final Barrier[] barriers = new Barrier[Kind.values().length];
  private @Nullable Turn turn;

  FenceTable() {
    Arrays.fill(barriers, new Barrier(0, NO_SENDER, 0));
  }

  long mark() {
    return mark;
  }

  FenceTable copy() {
    var copy = new FenceTable();
    copy.mark = mark;
    copy.leapedTo = leapedTo;
    copy.addedAt = addedAt;
    System.arraycopy(barriers, 0, copy.barriers, 0, barriers.length);
    copy.turn = turn;
    return copy;
  }

  /// Moves the mark far on, to numbers that a cluster of another name is all but sure not to use.
  /// Copies with earlier marks may have ended, and been undone, in changes that it never saw.
  void leap(String cluster) {
    mark += LEAST_LEAP + Math.floorMod(Hashing.xxh3_64().hashCharsToLong(cluster), LEAP_SPREAD);
    leapedTo = mark;
    turn = null;
  }

  /// Refuses a request that the keys cannot vouch for, since its own may be forgotten.
  ///
  /// @param forgottenThrough the mark of the newest key that is forgotten
  Verdict judgeAge(ChangeRequest request, long forgottenThrough) {
    Fence fence = request.fence();
    if (fence == null) {
      return Verdict.NEW;
    }
    // A mark from the future was read from a cluster that has since been rebuilt.
    if (fence.seen() > mark || fence.seen() < Math.max(leapedTo, forgottenThrough)) {
      return OVERTAKEN;
    }
    return fence.began() < forgottenThrough ? KEY_EXPIRED : Verdict.NEW;
  }

  /// Refuses a request that may not commit now. Its gateway then asks to [#queue] it.
  Verdict judgeOrder(ChangeRequest request) {
    if (isBarred(request) || wouldBarTheTurn(request)) {
      return OVERTAKEN;
    }
    Long since = request.noAddsSince();
    return since != null && addedAt > since
        ? Verdict.refuse(Reason.STALE, "pairs were added meanwhile")
        : Verdict.NEW;
  }

  /// Says what is next for a request that was overtaken, or held back for a turn: to wait
  /// (`STALE`), to go back to its sender (`OVERTAKEN`), for which it gets a turn, or to commit.
  Verdict queue(ChangeRequest request, long tookMillis, long waitedMillis) {
    boolean barred = isBarred(request);
    if (turn != null && began(request) > turn.mark() && (barred || wouldBarTheTurn(request))) {
      if (waitedMillis < turn.millis()) {
        return Verdict.refuse(Reason.STALE, "other changes have their turn");
      }
      turn = null;
    }
    Fence fence = request.fence();
    IdempotencyKey key = request.key();
    if (!barred || fence == null || key == null) {
      return Verdict.NEW;
    }
    Turn joined = turn == null ? new Turn(++mark) : turn;
    long millis = Turn.millisFor(tookMillis, fence.overtaken());
    turn = joined.with(key, kindsOf(request), millis);
    return OVERTAKEN;
  }

  private boolean isBarred(ChangeRequest request) {
    Fence fence = request.fence();
    return fence != null
        && kindsOf(request).stream()
            .map(kind -> barriers[indexOf(kind.undoes())])
            .anyMatch(barrier -> barrier.facing(senderOf(request)) > fence.seen());
  }

  private boolean wouldBarTheTurn(ChangeRequest request) {
    Turn open = turn;
    return open != null
        && kindsOf(request).stream().map(Kind::undoes).anyMatch(open.kinds()::contains)
        && began(request) > open.mark();
  }

  /// A mark that nobody can have read before the change began.
  private long began(ChangeRequest request) {
    Long waitedAt = request.waitedAt();
    long began = 1 + (waitedAt == null ? mark : Math.clamp(waitedAt, 0, mark));
    IdempotencyKey key = request.key();
    return turn != null && key != null && turn.members().contains(key)
        ? Math.min(began, turn.mark())
        : began;
  }

  /// Records a request that has ended. Those of old releases leave no trace, because voters replay
  /// them from different checkpoints.
  void add(ChangeRequest request) {
    if (request.kinds() == null) {
      return;
    }
    long began = began(request);
    mark++;
    for (Kind kind : kindsOf(request)) {
      barriers[indexOf(kind)] = barriers[indexOf(kind)].with(began, senderOf(request));
      addedAt = kind == Kind.ADDS ? mark : addedAt;
    }
    if (turn != null && request.key() != null) {
      turn = turn.without(request.key());
    }
  }

  void advanceTime(long nowMillis) {
    turn = turn == null ? null : turn.at(nowMillis);
  }

  private static List<Kind> kindsOf(ChangeRequest request) {
    return requireNonNullElse(request.kinds(), List.of());
  }

  private static long senderOf(ChangeRequest request) {
    Fence fence = request.fence();
    return fence == null ? NO_SENDER : requireNonNullElse(fence.sender(), NO_SENDER);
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
    out.writeVarint(leapedTo);
    out.writeVarint(addedAt);
    for (Barrier barrier : barriers) {
      out.writeVarint(barrier.latest());
      out.writeLong(barrier.sender());
      out.writeVarint(barrier.ofOthers());
    }
    Turn.write(turn, out);
  }

  static FenceTable read(WireReader in) {
    var table = new FenceTable();
    table.mark = in.readVarint();
    table.leapedTo = in.readVarint();
    table.addedAt = in.readVarint();
    for (int kind = 0; kind < table.barriers.length; kind++) {
      table.barriers[kind] = new Barrier(in.readVarint(), in.readLong(), in.readVarint());
    }
    table.turn = Turn.read(in);
    return table;
  }
}
