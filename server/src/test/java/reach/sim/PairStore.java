package reach.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.Detail;
import reach.change.DetailBatch;
import reach.change.ErasureSlices;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.manifest.Slot;
import reach.question.Step;
import reach.question.Tally;
import reach.runtime.Disk;
import reach.store.Export;
import reach.wire.WireWriter;

/// A [FakeStore] whose slices are real changes. Its answer is a snapshot's
/// [checksum][PairModel#checksum], and a step has the change in the number of pairs.
final class PairStore extends FakeStore {
  /// Stands for the snapshot before which none can be read.
  private static final byte[] BEGINNING = {126};

  private final PairModel newest = new PairModel();

  /// After none of the slices, after one, and so on.
  private final LongArrayList checksums = LongArrayList.of(0);

  private final IntArrayList sizes = IntArrayList.of(0);

  PairStore(Disk disk, Path folder, String identity) throws IOException {
    super(disk, folder, identity);
  }

  /// How many slices make a snapshot, which must be kept.
  private int countAt(long snapshot) {
    int count = Slot.countThrough(slots, snapshot);
    if (snapshot > applied()) {
      throw new AssertionError("snapshot " + snapshot + " was read before it was applied");
    }
    if (snapshot < horizon
        || slices.stream().skip(count).anyMatch(slice -> Arrays.equals(slice, BEGINNING))) {
      throw new Refusal(Reason.SNAPSHOT_EXPIRED, "snapshot " + snapshot + " has expired");
    }
    while (sizes.size() <= count) {
      replay(sizes.size() - 1, newest);
      checksums.add(newest.checksum());
      sizes.add(newest.days().size());
    }
    return count;
  }

  private void replay(int place, PairModel model) {
    if (!Arrays.equals(slices.get(place), BEGINNING)) {
      model.apply(slices.get(place));
    }
  }

  @Override
  public byte[] answer(byte[] request) {
    var out = new WireWriter();
    out.writeLong(checksum(snapshotOf(request)));
    out.writeInt(sizes.getInt(countAt(snapshotOf(request))));
    return out.toBytes();
  }

  @Override
  public long checksum(long snapshot) {
    return checksums.getLong(countAt(snapshot));
  }

  @Override
  public List<Step> steps(long after, int maxBytes) {
    if (after >= applied()) {
      return List.of();
    }
    var sums = new Tally.Builder();
    sums.add(0, -sizes.getInt(countAt(after)) + sizes.getInt(countAt(after + 1)));
    return List.of(new Step(after + 1, sums.build()));
  }

  @Override
  public void beginAt(long snapshot, long era) {
    apply(snapshot, era, List.of(BEGINNING));
  }

  /// A page is the erasures, one segment's pairs, or the names.
  @Override
  public Export.Page export(Export asked) {
    var model = new PairModel();
    IntStream.range(0, countAt(asked.snapshot())).forEach(place -> replay(place, model));
    int segment = asked.cursor().segment();
    return switch (asked.cursor().stage()) {
      case ERASURES ->
          new Export.Page(
              ErasureSlices.of(model.erased().stream().toList(), asked.sharding())[asked.group()],
              Export.Cursor.startOf(Export.Stage.PAIRS));
      case PAIRS ->
          new Export.Page(
              pairsOf(segment, model, asked),
              segment + 1 < PairWorkload.SEGMENTS
                  ? new Export.Cursor(Export.Stage.PAIRS, segment + 1, 0, 0)
                  : Export.Cursor.startOf(Export.Stage.DETAILS));
      case DETAILS, DONE -> {
        var batch = new DetailBatch();
        model.names.forEach((each, name) -> batch.set(Detail.NAME, each, name.getBytes(UTF_8)));
        yield new Export.Page(
            batch.slices(asked.sharding().groups())[asked.group()],
            Export.Cursor.startOf(Export.Stage.DONE));
      }
    };
  }

  private static byte[] pairsOf(int segment, PairModel model, Export asked) {
    var byDay = new TreeMap<Integer, PairBatch>();
    model.days().entrySet().stream()
        .filter(each -> each.getKey().segment() == segment)
        .forEach(
            each ->
                byDay
                    .computeIfAbsent(each.getValue(), _ -> new PairBatch())
                    .add(each.getKey().household(), segment));
    return SliceFormat.join(
        byDay.entrySet().stream()
            .map(day -> day.getValue().slices(asked.sharding(), Change.Pairs.LIVE, day.getKey()))
            .map(slices -> slices[asked.group()])
            .toList());
  }
}
