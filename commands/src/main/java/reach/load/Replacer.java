package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.api.ChangeLimits;
import reach.api.LoadSize;
import reach.api.OpenLoad;
import reach.api.SegmentList;
import reach.api.Waiver;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Shrinkage;
import reach.client.ReachClient;
import reach.load.folder.Inputs;
import reach.load.input.BadInput;

/// Makes each segment in the inputs hold exactly the inputs' households.
///
/// A first pass checks every row and counts each segment's. Work that one commit may change goes
/// into one load. Larger work is split by segment into *parts*, a load for each. Only the cluster
/// knows the segments' present sizes, so a part that proves too large is split and sent again.
/// Nothing is committed until every part is sent and fits.
///
/// Only a load that has all of the inputs may carry a prefix, since a part would empty the other
/// parts' segments. A split refresh deletes the *retired* segments, which no part names, once every
/// part is committed.
public final class Replacer {
  /// A part gets this share of the limit in rows, which leaves room for the pairs that they
  /// replace.
  private static final int PARTS_PER_LIMIT = 3;

  private static final String WAIVER = "pass --allow-shrink";

  /// The calls that a replacement makes, as [ReachClient] has them.
  public interface Cluster {
    OpenLoad openLoad();

    /// @param day from a day column
    long stage(String load, byte[] csv, @Nullable LocalDate day);

    LoadSize measure(String load);

    /// The rows that it has dropped.
    long expired(String load);

    /// Those of some segments that have no household.
    List<String> emptyAmong(List<String> segments, long snapshot);

    /// The cluster is not to judge whether it shrinks too much, as it sees only one part.
    long commit(String load);

    /// The cluster judges the load again, by the sizes of that moment.
    long commitUnlessShrinking(String load);

    void abandon(String load);

    /// @param timeout for one batch
    /// @param day that of every batch, if any
    /// @param expired is told how many rows each load that is committed has dropped
    static Cluster of(
        ReachClient client,
        Throttle throttle,
        Duration timeout,
        Set<Waiver> options,
        @Nullable LocalDate day,
        LongConsumer expired) {
      Map<String, Long> dropped = new ConcurrentHashMap<>();
      return new Cluster() {
        @Override
        public OpenLoad openLoad() {
          return client.openLoad();
        }

        @Override
        public long stage(String load, byte[] csv, @Nullable LocalDate own) {
          return throttle.save(
              () -> {
                ReachClient.Receipt receipt =
                    client.stage(load, csv, timeout, options, own == null ? day : own);
                dropped.merge(load, receipt.expired(), Long::sum);
                return receipt.snapshot();
              });
        }

        @Override
        public LoadSize measure(String load) {
          return client.measure(load);
        }

        @Override
        public long expired(String load) {
          return dropped.getOrDefault(load, 0L);
        }

        @Override
        public List<String> emptyAmong(List<String> segments, long snapshot) {
          return SegmentParts.emptyAmong(client, segments, snapshot);
        }

        @Override
        public long commit(String load) {
          return commit(load, true);
        }

        private long commit(String load, boolean allowShrink) {
          expired.accept(expired(load));
          return client.commit(load, allowShrink);
        }

        @Override
        public long commitUnlessShrinking(String load) {
          return commit(load, false);
        }

        @Override
        public void abandon(String load) {
          client.abandon(load);
        }
      };
    }
  }

  /// @param read the first pass. If it did not succeed, nothing was sent.
  /// @param snapshot holds every new segment
  /// @param pairs what the segments hold
  /// @param pairsBefore what the segments held, with those that were emptied
  /// @param emptied those segments, largest first, if the token may list them
  /// @param expired the segments whose rows had all expired, or null if the cluster did not say
  /// @param left the segments that were not replaced, since their files have no rows
  public record Result(
      LoadReport read,
      int segments,
      int commits,
      long snapshot,
      long pairs,
      long pairsBefore,
      long segmentsEmptied,
      List<String> emptied,
      @Nullable List<String> expired,
      List<String> left) {}

  private record Part(String load, List<String> segments) {}

  private final Loader loader;
  private final Cluster cluster;
  private final int parallel;
  private final Progress progress;

  /// By each segment's CSV cell.
  private final Map<String, LongAdder> rows = new ConcurrentHashMap<>();

  /// The loads to abandon if anything fails.
  private final List<String> open = new ArrayList<>();

  /// Each part that fits, as it was last measured.
  private final Map<String, LoadSize> sizes = new LinkedHashMap<>();

  private @Nullable PrefixRefresh refresh;
  private boolean isSplitRefresh;
  private List<SegmentList.Entry> retired = List.of();

  private int commits;
  private boolean committing;

  public Replacer(Loader loader, Cluster cluster, int parallel, Progress progress) {
    this.loader = loader;
    this.cluster = cluster;
    this.parallel = parallel;
    this.progress = progress;
  }

  /// Makes it also empty the segments under a prefix that the inputs do not name.
  public void setRefresh(PrefixRefresh refresh) {
    this.refresh = refresh;
  }

  /// Refuses with what was changed, if the cluster does.
  ///
  /// @param allowShrink whether the inputs may have far fewer pairs than their segments do
  public Result run(boolean allowShrink) {
    loader.spoolPipes();
    var counting = new Lanes(1, false, (segment, _) -> count(segment));
    LoadReport read = loader.send(new Uploader((_, _, _) -> 0, counting, parallel), Progress.NONE);
    List<String> left = read.succeeded() ? loader.segmentsWithoutPairs(read) : List.of();
    if (!read.succeeded() || rows.isEmpty()) {
      return new Result(read, 0, 0, 0, 0, 0, 0, List.of(), List.of(), left);
    }
    if (refresh != null && !left.isEmpty()) {
      throw Inputs.refusal(
          "the segment %s has no rows; mend the export, or leave its file out to empty it"
              .formatted(BadInput.quote(left.getFirst())));
    }
    List<Part> parts = List.of();
    try {
      parts = sendAll(read.pairs());
      if (!allowShrink) {
        checkShrinking();
      }
      committing = true;
      long snapshot = 0;
      for (Part part : parts) {
        snapshot = allowShrink ? cluster.commit(part.load()) : commitGuarded(part.load());
        open.remove(part.load());
        commits++;
      }
      if (refresh != null && isSplitRefresh) {
        // A batch may have named others since the refresh began.
        retired = unnamed(refresh.segmentsNow());
        if (!retired.isEmpty()) {
          if (!allowShrink) {
            Shrinkage.check(sum(LoadSize::distinctPairs), pairsBefore(), WAIVER);
          }
          snapshot = refresh.empty(largestFirst(retired));
        }
      }
      long emptied = sum(LoadSize::segmentsEmptied) + retired.size();
      List<String> names = refresh == null || emptied == 0 ? List.of() : emptiedBy(refresh);
      return new Result(
          read,
          rows.size(),
          commits,
          snapshot,
          sum(LoadSize::distinctPairs),
          pairsBefore(),
          emptied,
          names,
          leftEmpty(parts, snapshot),
          left);
    } catch (Refusal refusal) {
      String detail = refusal.detail().replace(Shrinkage.WAIVER_OF_COMMIT, WAIVER);
      throw new Refusal(refusal.reason(), detail + ". " + changed(refusal, parts.size()));
    } finally {
      abandonOpen();
    }
  }

  /// A part of many small segments may shrink more than the whole does. The cluster would refuse
  /// that, so the whole is judged again here.
  private long commitGuarded(String load) {
    LoadSize size = Objects.requireNonNull(sizes.get(load));
    if (!Shrinkage.isTooMuch(size.distinctPairs(), size.pairsBefore())) {
      return cluster.commitUnlessShrinking(load);
    }
    sizes.put(load, cluster.measure(load));
    checkShrinking();
    return cluster.commit(load);
  }

  /// No two parts have a segment in common, so their counts add up.
  private long sum(ToLongFunction<LoadSize> count) {
    return sizes.values().stream().mapToLong(count).sum();
  }

  private long pairsBefore() {
    return sum(LoadSize::pairsBefore) + pairsOf(retired);
  }

  private void checkShrinking() {
    long distinctPairs = sum(LoadSize::distinctPairs);
    long pairsBefore = pairsBefore();
    Shrinkage.check(distinctPairs, pairsBefore, WAIVER);
    long lasting = sum(LoadSize::rows) - sizes.keySet().stream().mapToLong(cluster::expired).sum();
    Shrinkage.checkMerging(lasting, distinctPairs, pairsBefore, WAIVER);
    for (LoadSize size : sizes.values()) {
      if (size.mostShrunk() instanceof LoadSize.Shrunk(String segment, long kept, long before)) {
        Shrinkage.checkSegment(segment, kept, before, WAIVER);
      }
    }
    MissingParts.check(loader.files(), distinctPairs, pairsBefore);
  }

  /// Until then, a failure has changed nothing.
  public boolean hasBegunCommitting() {
    return committing;
  }

  private int count(byte[] segment) {
    rows.computeIfAbsent(new String(segment, UTF_8), _ -> new LongAdder()).increment();
    return 0;
  }

  /// Returns parts that all fit.
  private List<Part> sendAll(long allRows) {
    OpenLoad first = refresh == null ? cluster.openLoad() : refresh.openLoad();
    open.add(first.load());
    long limit = first.maxPairs();
    List<String> segments = rows.keySet().stream().sorted().toList();
    List<Part> unsent =
        allRows <= limit
                && segments.size() <= ChangeLimits.SEGMENTS
                && !isPrefixTooLarge(first, allRows)
            ? List.of(new Part(first.load(), segments))
            : split(new Part(first.load(), segments), findRetired(0), limit);
    List<Part> fitting = new ArrayList<>();
    while (!unsent.isEmpty()) {
      send(unsent);
      List<Part> again = new ArrayList<>();
      for (Part part : unsent) {
        LoadSize size = cluster.measure(part.load());
        if (size.fits()) {
          fitting.add(part);
          sizes.put(part.load(), size);
        } else {
          long oldPairs =
              part.load().equals(first.load())
                  ? findRetired(size.pairsBefore())
                  : size.pairsBefore();
          again.addAll(split(part, oldPairs, limit));
        }
      }
      unsent = again;
    }
    return fitting;
  }

  /// A load that is still empty would empty its whole prefix, so its size tells what that holds.
  private boolean isPrefixTooLarge(OpenLoad empty, long allRows) {
    if (refresh == null || rows.size() == 1) {
      return false;
    }
    return allRows + cluster.measure(empty.load()).pairsBefore() > empty.maxPairs();
  }

  /// Call it once, when the whole proves too large. Returns what the inputs' segments hold now.
  ///
  /// @param known that figure as far as it is known, which stands if there is no prefix
  private long findRetired(long known) {
    if (refresh == null) {
      return known;
    }
    isSplitRefresh = true;
    List<SegmentList.Entry> all = refresh.segments();
    retired = unnamed(all);
    return pairsOf(all) - pairsOf(retired);
  }

  private List<SegmentList.Entry> unnamed(List<SegmentList.Entry> segments) {
    return segments.stream().filter(segment -> !isNamed(segment)).toList();
  }

  private static long pairsOf(List<SegmentList.Entry> segments) {
    return segments.stream().mapToLong(SegmentList.Entry::size).sum();
  }

  private static List<String> largestFirst(List<SegmentList.Entry> segments) {
    return segments.stream()
        .sorted(Comparator.comparingLong(SegmentList.Entry::size).reversed())
        .map(SegmentList.Entry::id)
        .toList();
  }

  private boolean isNamed(SegmentList.Entry segment) {
    return rows.containsKey(new String(Batcher.cell(segment.id().getBytes(UTF_8)), UTF_8));
  }

  /// The refresh has been made by now, so no refusal may fail it.
  private List<String> emptiedBy(PrefixRefresh refresh) {
    try {
      return largestFirst(isSplitRefresh ? retired : unnamed(refresh.segments()));
    } catch (Refusal _) {
      return List.of();
    }
  }

  /// As with [#emptiedBy], no refusal may fail the replacement.
  private @Nullable List<String> leftEmpty(List<Part> parts, long snapshot) {
    List<String> segments =
        parts.stream()
            .filter(part -> cluster.expired(part.load()) > 0)
            .flatMap(part -> part.segments().stream())
            .map(Replacer::idIn)
            .toList();
    try {
      return cluster.emptyAmong(segments, snapshot);
    } catch (Refusal _) {
      return null;
    }
  }

  private static String idIn(String cell) {
    return cell.startsWith("\"")
        ? cell.substring(1, cell.length() - 1).replace("\"\"", "\"")
        : cell;
  }

  /// Abandons a part, and opens smaller ones for its segments.
  ///
  /// @param oldPairs what the segments hold now, which is taken to be spread evenly
  private List<Part> split(Part whole, long oldPairs, long limit) {
    cluster.abandon(whole.load());
    open.remove(whole.load());
    long oldPairsEach = Math.ceilDiv(oldPairs, whole.segments().size());
    List<Part> parts = new ArrayList<>();
    long room = 0;
    for (String segment : whole.segments()) {
      long pairs = Objects.requireNonNull(rows.get(segment)).sum() + oldPairsEach;
      if (pairs > room || parts.getLast().segments().size() == ChangeLimits.SEGMENTS) {
        parts.add(new Part(cluster.openLoad().load(), new ArrayList<>()));
        open.add(parts.getLast().load());
        room = limit / PARTS_PER_LIMIT;
      }
      parts.getLast().segments().add(segment);
      room -= pairs;
    }
    return parts;
  }

  private void send(List<Part> parts) {
    Map<String, Integer> partOf = new HashMap<>();
    for (int part = 0; part < parts.size(); part++) {
      for (String segment : parts.get(part).segments()) {
        partOf.put(segment, part);
      }
    }
    var lanes =
        new Lanes(
            parts.size(),
            false,
            (segment, _) -> partOf.getOrDefault(new String(segment, UTF_8), Lanes.NONE));
    var uploader =
        new Uploader(
            (part, csv, day) -> cluster.stage(parts.get(part).load(), csv, day), lanes, parallel);
    LoadReport sent = loader.send(uploader, progress);
    long expected = partOf.keySet().stream().map(rows::get).mapToLong(LongAdder::sum).sum();
    if (!sent.succeeded() || sent.pairs() != expected) {
      throw new Refusal(Reason.UNAVAILABLE, cause(sent));
    }
  }

  private static String cause(LoadReport sent) {
    Stream<@Nullable String> problems = sent.inputs().stream().map(LoadReport.Outcome::problem);
    return Stream.concat(Stream.ofNullable(sent.failure()), problems)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse("the files changed while they were being read");
  }

  private String changed(Refusal refusal, int parts) {
    if (committing && commits == parts) {
      return "Every commit was made, but the segments that the files lack may not all be emptied; repeat the command to finish.";
    }
    boolean inDoubt = committing && refusal.inDoubt();
    if (commits == 0 && !inDoubt) {
      return "Nothing was changed.";
    }
    return "%,d of %,d commits were made%s. Each segment is whole or unchanged; repeat the command to finish."
        .formatted(commits, parts, inDoubt ? ", and the next may have been" : "");
  }

  private void abandonOpen() {
    for (String load : open) {
      try {
        cluster.abandon(load);
      } catch (Refusal refusal) {
        if (refusal.reason().retryable()) {
          // The cluster is out of reach, and will expire the loads itself.
          return;
        }
      }
    }
  }
}
