package reach.store.engine.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import reach.base.Reason;
import reach.base.Refusal;
import reach.store.engine.state.Delta;
import reach.store.engine.state.Flushed;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Layer;
import reach.store.engine.state.Memtable;
import reach.store.engine.state.Recent;
import reach.store.engine.state.SharedHeap;
import reach.store.engine.state.View;
import reach.store.engine.state.Views;
import reach.store.log.LogFile;
import reach.store.log.LogFormat;
import reach.store.run.Run;
import reach.store.table.Tables;
import reach.store.tree.TreeName;

/// The changes between two snapshots that a view reaches.
///
/// Whole generations and whole deltas of a memtable are used as they are. Only one that holds an
/// end of the interval needs its snapshots one by one. Those are merged in aligned spans, which
/// readers of different snapshots share. So a pin scans at most half a generation of the log, and
/// many readers that have fallen behind take little more heap or time than one.
public final class History {
  /// A span of recent snapshots is merged from this many narrower ones.
  private static final int FAN_IN = 4;

  private static final int WIDEST_RECENT_SPAN = Math.powExact(FAN_IN, 6);

  /// A generation or delta is cut into 4 to 8 spans, unless they would have fewer snapshots than
  /// this.
  private static final int NARROWEST_SPAN = 16;

  private static final int FEWEST_SPANS = 4;

  /// A frame this large can take hundreds of megabytes to decode, so a node's readers take turns.
  private static final int HUGE_FRAME_BYTES = 4 << 20;

  private static final Object HUGE_FRAME_TURN = new Object();

  /// If `through` is the earlier, it stands for the changes that lead back to that snapshot.
  private record Span(LogFile log, long after, long through) {}

  /// Shared by a node's stores, within a sixteenth of the heap that their tables leave. See
  /// [#shared].
  private static final Cache<Span, Delta> MERGED =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterAccess(Duration.ofSeconds(30))
          .maximumWeight(Long.MAX_VALUE)
          .<Span, Delta>weigher((_, delta) -> 64 + (int) delta.records())
          .build();

  private final View view;
  private final Views views;

  /// The runs of newer views that its readers' counts use.
  private final Set<Run> borrowed = ConcurrentHashMap.newKeySet();

  public History(View view, Views views) {
    this.view = view;
    this.views = views;
  }

  /// Counts at a snapshot that start from the store's present view. They can be used until
  /// [#returnRuns] is called.
  Counts countsAfresh(Tables tables, TreeName order, long snapshot) {
    try (View now = views.open()) {
      List<Layer> later = new History(now, views).between(snapshot, Long.MAX_VALUE);
      for (Layer layer : later) {
        if (layer instanceof Flushed flushed) {
          flushed.in(order).stream().filter(borrowed::add).forEach(Run::retain);
        }
      }
      return new Counts(tables, order, later, now.memory().update());
    }
  }

  public void returnRuns() {
    borrowed.forEach(Run::release);
    borrowed.clear();
  }

  /// Refuses unless the changes after a snapshot are kept.
  void requireKept(long snapshot) {
    if (snapshot < view.oldest()) {
      throw expired(snapshot);
    }
  }

  /// Layers that add up to the snapshots in `(after, through]`. Each starts where the last ended.
  /// The first few lead backwards if `after` is nearer to its generation's start than to its end.
  public List<Layer> between(long after, long through) {
    requireKept(after);
    List<Layer> layers = new ArrayList<>();
    for (Flushed flushed : view.index().history()) {
      addPart(flushed, flushed.generation(), after, through, layers);
    }
    for (Memtable memtable : view.memory().memtables()) {
      for (Delta delta : memtable.deltas()) {
        addPart(delta, memtable.generation(), after, through, layers);
      }
    }
    return layers;
  }

  private void addPart(Layer whole, Generation in, long after, long through, List<Layer> layers) {
    long from = Math.max(after, whole.first() - 1);
    long to = Math.min(through, whole.last());
    if (from >= to) {
      return;
    }
    if (from < whole.first() && to == whole.last()) {
      layers.add(whole);
      return;
    }
    if (from >= view.memory().recent().after()) {
      layers.addAll(recentSpans(in.log(), from, to, WIDEST_RECENT_SPAN));
      return;
    }
    long snapshots = whole.last() - whole.first() + 1;
    long width = Long.highestOneBit(Math.max(NARROWEST_SPAN, snapshots / FEWEST_SPANS));
    if (to == whole.last() && from - whole.first() < to - from) {
      Optional<List<Delta>> back = backTo(whole.first() - 1, in.log(), from, width);
      if (back.isPresent()) {
        layers.addAll(back.get());
        layers.add(whole);
        return;
      }
    }
    for (long start = from, end; start < to; start = end) {
      // Spans double up to the width, so only the first few snapshots are this reader's own.
      long span = Math.clamp(Long.lowestOneBit(start), NARROWEST_SPAN, width);
      end = Math.min(to, (start / span + 1) * span);
      layers.add(shared(new Span(in.log(), start, end), this::merged));
    }
  }

  /// The changes that lead from a snapshot back to an earlier one, unless that has expired.
  private Optional<List<Delta>> backTo(long earlier, LogFile log, long from, long width) {
    List<Delta> spans = new ArrayList<>();
    try {
      requireKept(earlier);
      for (long end = from, start; end > earlier; end = start) {
        long span = Math.clamp(Long.lowestOneBit(end), NARROWEST_SPAN, width);
        start = Math.max(earlier, (end - 1) / span * span);
        var forwards = new Span(log, start, end);
        spans.add(shared(new Span(log, end, start), _ -> merged(forwards).inverse()));
      }
      return Optional.of(spans);
    } catch (Refusal refusal) {
      if (refusal.reason() != Reason.SNAPSHOT_EXPIRED) {
        throw refusal;
      }
      return Optional.empty();
    }
  }

  /// Gets a span from the cache, and drops the least recently used. The cache's own rule favours
  /// those that were used most, so the spans of plans that have ended would keep new ones out.
  private static Delta shared(Span span, Function<Span, Delta> merge) {
    Delta delta = MERGED.get(span, merge);
    var policy = MERGED.policy();
    long mostRecords = SharedHeap.restBytes() / 16 / (2 * Long.BYTES);
    while (policy.eviction().orElseThrow().weightedSize().orElseThrow() > mostRecords) {
      MERGED.invalidateAll(policy.expireAfterAccess().orElseThrow().oldest(1).keySet());
    }
    return delta;
  }

  /// Covers recent snapshots with whole aligned spans, so a reader merges nothing for itself alone.
  private List<Delta> recentSpans(LogFile log, long after, long through, int widest) {
    List<Delta> spans = new ArrayList<>();
    for (long start = after; start < through; ) {
      int width = widest;
      while (start % width != 0 || start + width > through) {
        width /= FAN_IN;
      }
      Span span = new Span(log, start, start + width);
      List<Delta> singles = view.memory().recent().between(span.after, span.through);
      spans.addAll(singles.size() > 1 ? List.of(recentSpan(span, width)) : singles);
      start += width;
    }
    return spans;
  }

  private Delta recentSpan(Span span, int width) {
    Delta known = MERGED.getIfPresent(span);
    if (known != null) {
      return known;
    }
    // The cache must not be used while it computes an entry.
    List<Delta> parts = recentSpans(span.log, span.after, span.through, width / FAN_IN);
    return shared(span, _ -> Delta.sum(parts));
  }

  private Delta merged(Span span) {
    List<Delta> singles = new ArrayList<>();
    forEach(span.after, span.through, singles::add);
    return singles.isEmpty() ? Delta.of(span.through, List.of()) : Delta.sum(singles);
  }

  /// Gives a visitor the snapshots in `(after, through]` that changed a pair, in order, for as long
  /// as it returns true.
  void forEach(long after, long through, Predicate<Delta> visitor) {
    requireKept(after);
    Recent recent = view.memory().recent();
    long logged = Math.min(through, recent.after());
    if (after < logged && !readLogs(after, logged, visitor)) {
      return;
    }
    for (Delta delta : recent.between(after, through)) {
      if (!visitor.test(delta)) {
        return;
      }
    }
  }

  /// The snapshots in `(after, through]` that are not recent and have generations to themselves, in
  /// order. They may be too large to decode, and [#between] gives them without that.
  long[] apart(long after, long through) {
    if (after >= view.memory().recent().after()) {
      return new long[0];
    }
    return generations().stream()
        .filter(generation -> generation.first() == generation.last())
        .mapToLong(Generation::last)
        .filter(each -> each > after && each <= Math.min(through, view.memory().recent().after()))
        .distinct()
        .toArray();
  }

  private List<Generation> generations() {
    List<Generation> generations = new ArrayList<>();
    view.index().history().forEach(flushed -> generations.add(flushed.generation()));
    view.memory().memtables().forEach(memtable -> generations.add(memtable.generation()));
    return generations;
  }

  private boolean readLogs(long after, long through, Predicate<Delta> visitor) {
    var format = new LogFormat();
    boolean[] wanted = {true};
    LogFile.Visitor frames =
        (snapshot, content) -> {
          if (snapshot <= through) {
            synchronized (content.length > HUGE_FRAME_BYTES ? HUGE_FRAME_TURN : format) {
              Delta delta = Delta.of(snapshot, format.read(content));
              wanted[0] = delta.records() == 0 || visitor.test(delta);
            }
          }
          return wanted[0] && snapshot < through;
        };
    try {
      for (Generation generation : generations()) {
        if (wanted[0] && generation.last() > after && generation.first() <= through) {
          generation.log().read(after, frames);
        }
      }
      return wanted[0];
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (Refusal refusal) {
      // A view does not keep a log from being deleted.
      throw after < views.index().trimmed() ? expired(after) : refusal;
    }
  }

  private static Refusal expired(long snapshot) {
    return new Refusal(Reason.SNAPSHOT_EXPIRED, "snapshot " + snapshot + " is no longer kept");
  }
}
