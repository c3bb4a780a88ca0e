package reach.manifest.machine;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.api.ChangeLimits;
import reach.base.Reason;
import reach.base.Scope;
import reach.base.Words;
import reach.change.DistinctPairs;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.ChangeRequest.OpenLoad;
import reach.manifest.LoadContents;
import reach.manifest.Verdict;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The loads that are open, and how the latest others ended. A load's number is the snapshot that
/// opened it. Its pairs wait in the stores.
///
/// In a checkpoint, an open load's segments may follow an empty string and its [DistinctPairs].
/// Releases before 0.7.0 wrote neither, and the segments' bytes are never empty.
final class LoadTable {
  /// A load that has had no batch for this long may be expired.
  static final long IDLE_MILLIS = Duration.ofHours(6).toMillis();

  /// A revert that has staged its last page commits within this time.
  private static final long COMMIT_MILLIS = Duration.ofMinutes(1).toMillis();

  private static final int MAX_OPEN = 10_000;
  private static final int MAX_ENDED = 20_000;

  /// The segments of all open loads together. They take 40 MB of a checkpoint at most.
  private static final long MAX_SEGMENTS = 20_000_000;

  private static final class Open {
    private RoaringBitmap segments;
    private @Nullable String prefix;
    private long rows;
    private long lastUsedMillis;

    /// Null once a batch has come without its own.
    private @Nullable DistinctPairs distinct = new DistinctPairs();

    Open(RoaringBitmap segments) {
      this.segments = segments;
    }

    /// A commit also empties segments under its prefix, whose names the catalog does not know.
    ///
    /// @param scope that of the token that commits it, which covers all its segments
    boolean mayAddTo(Open other, Scope scope) {
      String theirs = other.clientsPrefix();
      if (theirs == null) {
        return RoaringBitmap.intersects(segments, other.segments);
      }
      String own = clientsPrefix();
      return !(own == null ? scope : new Scope(List.of(own))).narrow(List.of(theirs)).isEmpty();
    }

    private @Nullable String clientsPrefix() {
      return Objects.equals(prefix, OpenLoad.OF_REVERT.prefix()) ? null : prefix;
    }

    LoadContents contents() {
      return LoadContents.of(rows, segments, distinct).under(prefix);
    }
  }

  private record Ended(Fate fate, long snapshot) {}

  private final TreeMap<Long, Open> open = new TreeMap<>();
  private final LinkedHashMap<Long, Ended> ended = new LinkedHashMap<>();
  private long openSegments;

  /// A copy with only the loads that these batches join, in which each can be staged once judged.
  LoadTable copyFor(List<ChangeRequest.Stage> stages) {
    var copy = new LoadTable();
    copy.openSegments = openSegments;
    for (ChangeRequest.Stage stage : stages) {
      Open load = open.get(stage.load());
      if (load != null) {
        copy.open.computeIfAbsent(stage.load(), _ -> new Open(load.segments.clone()));
      } else if (ended.containsKey(stage.load())) {
        copy.ended.put(stage.load(), ended.get(stage.load()));
      }
    }
    return copy;
  }

  Verdict judgeOpening() {
    return open.size() < MAX_OPEN
        ? Verdict.NEW
        : Verdict.refuse(
            Reason.OVERLOADED, Words.grouped(MAX_OPEN) + " loads are open; commit or abandon some");
  }

  Verdict judge(ChangeRequest.Stage stage) {
    Open load = open.get(stage.load());
    if (load == null) {
      return notOpen(stage.load());
    }
    // A garbled count must be refused before the batch is applied.
    var _ = stage.batch().readDistinct();
    long added = RoaringBitmap.andNotCardinality(stage.batch().readSegments(), load.segments);
    if (added > 0 && load.segments.getLongCardinality() + added > ChangeLimits.SEGMENTS) {
      return Verdict.refuse(
          Reason.TOO_LARGE,
          "a load replaces at most %s segments".formatted(Words.grouped(ChangeLimits.SEGMENTS)));
    }
    return added == 0 || openSegments + added <= MAX_SEGMENTS
        ? Verdict.NEW
        : Verdict.refuse(
            Reason.OVERLOADED,
            "the open loads name %s segments; commit or abandon some"
                .formatted(Words.grouped(openSegments)));
  }

  Verdict judge(ChangeRequest.CloseLoad closing, long nowMillis) {
    Open load = open.get(closing.load());
    if (load == null) {
      return notOpen(closing.load());
    }
    if (closing.segments() != null && closing.segments() != load.segments.getCardinality()) {
      return Verdict.refuse(Reason.STALE, "the load has had a batch meanwhile");
    }
    return closing.fate() == Fate.EXPIRED && !isIdle(load, nowMillis)
        ? Verdict.refuse(Reason.CONFLICT, "the load has had a batch meanwhile")
        : Verdict.NEW;
  }

  private Verdict notOpen(long number) {
    Ended end = ended.get(number);
    if (end == null) {
      return Verdict.refuse(Reason.LOAD_EXPIRED, "the load ended long ago, or never began");
    }
    return switch (end.fate()) {
      case COMMITTED ->
          Verdict.refuse(Reason.CONFLICT, "the load was committed at snapshot " + end.snapshot());
      case ABANDONED -> Verdict.LOAD_ABANDONED;
      case EXPIRED -> Verdict.LOAD_EXPIRED;
    };
  }

  void open(long number, @Nullable String prefix, long nowMillis) {
    var load = new Open(new RoaringBitmap());
    load.prefix = prefix;
    load.lastUsedMillis = nowMillis;
    open.put(number, load);
  }

  void stage(ChangeRequest.Stage stage, long nowMillis) {
    Open load = requireNonNull(open.get(stage.load()));
    openSegments -= load.segments.getLongCardinality();
    load.segments.or(stage.batch().readSegments());
    openSegments += load.segments.getLongCardinality();
    load.rows += stage.batch().rows();
    DistinctPairs distinct = stage.batch().readDistinct();
    if (distinct == null || load.distinct == null) {
      load.distinct = null;
    } else {
      load.distinct.addAll(distinct);
    }
    load.lastUsedMillis = nowMillis;
  }

  void close(ChangeRequest.CloseLoad closing, long snapshot) {
    openSegments -= requireNonNull(open.remove(closing.load())).segments.getLongCardinality();
    ended.put(closing.load(), new Ended(closing.fate(), snapshot));
    if (ended.size() > MAX_ENDED) {
      ended.pollFirstEntry();
    }
  }

  /// The open loads to whose segments this ending may add pairs. Call it before [#close].
  List<Long> overlappedBy(ChangeRequest.CloseLoad closing, Scope scope) {
    Open ending = requireNonNull(open.get(closing.load()));
    return open.entrySet().stream()
        .filter(load -> closing.fate() == Fate.COMMITTED && ending.mayAddTo(load.getValue(), scope))
        .map(Map.Entry::getKey)
        .toList();
  }

  /// Of those that are open, ascending.
  List<Long> numbers() {
    return List.copyOf(open.keySet());
  }

  /// Of a load that is open.
  long rowsOf(long number) {
    return requireNonNull(open.get(number)).rows;
  }

  Optional<LoadContents> contents(long number) {
    return Optional.ofNullable(open.get(number)).map(Open::contents);
  }

  List<Long> idle(long nowMillis) {
    return open.entrySet().stream()
        .filter(load -> isIdle(load.getValue(), nowMillis))
        .map(Map.Entry::getKey)
        .toList();
  }

  /// The loads of reverts that have stopped, and cannot go on since their snapshots have expired.
  List<Long> ofSpentReverts(long horizon, long nowMillis) {
    return open.headMap(horizon, true).entrySet().stream()
        .filter(load -> Objects.equals(load.getValue().prefix, OpenLoad.OF_REVERT.prefix()))
        .filter(load -> nowMillis - load.getValue().lastUsedMillis > COMMIT_MILLIS)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean isIdle(Open load, long nowMillis) {
    return nowMillis - load.lastUsedMillis > IDLE_MILLIS;
  }

  /// By load, for those that have one. A checkpoint keeps them among its fields.
  SortedMap<Long, String> prefixes() {
    var prefixes = new TreeMap<Long, String>();
    open.forEach((number, load) -> prefixes.compute(number, (_, _) -> load.prefix));
    return prefixes;
  }

  void restorePrefixes(Map<Long, String> prefixes) {
    prefixes.forEach((number, prefix) -> requireNonNull(open.get(number)).prefix = prefix);
  }

  void write(WireWriter out) {
    out.writeVarint(open.size());
    open.forEach(
        (number, load) -> {
          out.writeLong(number);
          out.writeLong(load.lastUsedMillis);
          out.writeLong(load.rows);
          if (load.distinct != null) {
            out.writeBytes(new byte[0]);
            out.writeBytes(load.distinct.toBytes());
          }
          out.writeBytes(load.contents().segments());
        });
    out.writeVarint(ended.size());
    ended.forEach(
        (number, end) -> {
          out.writeLong(number);
          out.writeText(end.fate().name());
          out.writeLong(end.snapshot());
        });
  }

  static LoadTable read(WireReader in) {
    var table = new LoadTable();
    for (int left = in.readCount(3 * Long.BYTES); left > 0; left--) {
      var load = new Open(new RoaringBitmap());
      table.open.put(in.readLong(), load);
      load.lastUsedMillis = in.readLong();
      long rows = in.readLong();
      byte[] segments = in.readBytes();
      byte[] distinct = segments.length == 0 ? in.readBytes() : null;
      var contents = new LoadContents(rows, distinct == null ? segments : in.readBytes(), distinct);
      load.distinct = contents.readDistinct();
      load.rows = contents.rows();
      load.segments = contents.readSegments();
      table.openSegments += load.segments.getLongCardinality();
    }
    for (int left = in.readCount(2 * Long.BYTES); left > 0; left--) {
      table.ended.put(in.readLong(), new Ended(Fate.valueOf(in.readText()), in.readLong()));
    }
    return table;
  }
}
