package reach.store.engine.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reach.store.engine.state.Delta;
import reach.store.engine.state.Layer;
import reach.store.engine.state.Memory;
import reach.store.engine.state.View;
import reach.store.record.Longs;
import reach.store.table.Tables;
import reach.store.tree.RangeReader;
import reach.store.tree.TreeName;

/// A snapshot as a sum of the layers of a view that may be newer. It leaves out the memtables'
/// deltas that are wholly later, and undoes the other later changes. For one thread.
///
/// What a read gives to a receiver is that one's to use and overwrite, until it returns.
final class LayeredView {
  /// A reader lasts for one request, which is too short to repay growing these buffers.
  private static final ThreadLocal<RangeReader> RANGES = ThreadLocal.withInitial(RangeReader::new);

  private static final int LARGE_SNAPSHOT = 1 << 16;

  private final View view;
  private final History history;
  private final Tables tables;
  private final long snapshot;

  /// The memtables' deltas, oldest first.
  private final List<Delta> deltas = new ArrayList<>();

  /// How many of them start by the snapshot.
  private final int begun;

  private final Map<TreeName, LastingCounts> counts = new HashMap<>();
  private final Map<TreeName, LastingCounts> newestCounts = new HashMap<>();
  private @Nullable List<Layer> undone;

  LayeredView(View view, History history, Tables tables, long snapshot) {
    this.view = view;
    this.history = history;
    this.tables = tables;
    this.snapshot = snapshot;
    history.requireKept(snapshot);
    view.memory().memtables().forEach(memtable -> deltas.addAll(memtable.deltas()));
    int count = 0;
    while (count < deltas.size() && deltas.get(count).first() <= snapshot) {
      count++;
    }
    begun = count;
    if (!isRecent()) {
      // These come from the change log, which a view does not keep from being deleted.
      var _ = undone();
    }
  }

  long snapshot() {
    return snapshot;
  }

  Memory memory() {
    return view.memory();
  }

  boolean isBehind() {
    return snapshot < memory().snapshot() || memory().isUnfinished();
  }

  /// Whether the later changes are few enough to be in memory.
  private boolean isRecent() {
    return snapshot >= memory().recent().after();
  }

  /// Whether the newest sizes and degrees are good enough to cut a read into batches by. After a
  /// large snapshot they are not, since it may have deleted a long list.
  boolean isNearNewest() {
    return isRecent()
        && memory().recent().between(snapshot, memory().snapshot()).stream()
            .allMatch(delta -> delta.records() < LARGE_SNAPSHOT);
  }

  /// The later changes that the runs and the begun deltas hold.
  private List<Layer> undone() {
    if (undone == null) {
      List<Layer> later = history.between(snapshot, Long.MAX_VALUE);
      undone = later.subList(0, later.size() - (deltas.size() - begun));
    }
    return undone;
  }

  /// All of the view's changes after the snapshot, oldest first.
  List<Layer> later() {
    List<Layer> later = new ArrayList<>(undone());
    later.addAll(deltas.subList(begun, deltas.size()));
    return later;
  }

  /// Sizes or degrees at the snapshot.
  LastingCounts counts(TreeName order) {
    return counts.computeIfAbsent(order, _ -> countsAt(snapshot, order, later()));
  }

  /// Those at the view's newest snapshot, which must not be unfinished.
  LastingCounts newestCounts(TreeName order) {
    return newestCounts.computeIfAbsent(
        order, _ -> countsAt(memory().snapshot(), order, List.of()));
  }

  private LastingCounts countsAt(long at, TreeName order, List<Layer> later) {
    return new LastingCounts(
        new Counts(tables, order, later, memory().update()),
        () -> history.countsAfresh(tables, order, at));
  }

  /// Reads the pairs of ascending majors at the snapshot.
  void read(TreeName order, int[] majors, MinorRange range, Consumer<RangeReader> receiver) {
    withReader(
        majors,
        range,
        reader -> {
          undone().forEach(layer -> layer.addTo(reader, order));
          reader.negate();
          addStored(reader, order, deltas.subList(0, begun));
          receiver.accept(reader);
        });
  }

  /// Reads them at the view's newest snapshot.
  void readNewest(TreeName order, int[] majors, MinorRange range, Consumer<RangeReader> receiver) {
    withReader(
        majors,
        range,
        reader -> {
          addStored(reader, order, deltas);
          receiver.accept(reader);
        });
  }

  /// Reads the changes that lead from the view's newest snapshot back to this one.
  void readUndoing(TreeName order, int[] majors, MinorRange range, Consumer<Longs> receiver) {
    withReader(
        majors,
        range,
        reader -> {
          later().forEach(layer -> layer.addTo(reader, order));
          reader.negate();
          receiver.accept(reader.sum());
        });
  }

  private void addStored(RangeReader reader, TreeName order, List<Delta> inMemory) {
    inMemory.reversed().forEach(delta -> delta.addTo(reader, order));
    reader.add(view.index().tree(order));
  }

  private static void withReader(int[] majors, MinorRange range, Consumer<RangeReader> work) {
    RangeReader reader = RANGES.get();
    // While it is in use, a receiver that reads another snapshot must not be given it too.
    RANGES.remove();
    reader.start(majors, range.first(), range.last());
    work.accept(reader);
    if (reader.isSmall()) {
      RANGES.set(reader);
    }
  }
}
