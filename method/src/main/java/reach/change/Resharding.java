package reach.change;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Sharding;
import reach.sketch.Slicing;

/// Cuts one snapshot's slices again, for another number of groups. The result depends only on their
/// bytes, so all replicas of a group get the same.
public final class Resharding {
  private record Kind(long load, int day) {}

  private final Slicing slicing;
  private final List<List<byte[]>> records;
  private final DetailBatch details = new DetailBatch();

  private Resharding(Slicing slicing) {
    this.slicing = slicing;
    records = Stream.<List<byte[]>>generate(ArrayList::new).limit(slicing.slices()).toList();
  }

  /// @param slices one for each group of any division of the same shards, without the shared part
  public static byte[][] of(byte[][] slices, Sharding sharding) {
    return slices.length == sharding.groups() ? slices : into(slices, sharding);
  }

  /// The same for slices that may differ from those wanted though they are as many.
  public static byte[][] into(byte[][] slices, Slicing slicing) {
    return new Resharding(slicing).cut(slices);
  }

  public static boolean hasDetails(byte[][] slices) {
    return Stream.of(slices)
        .flatMap(slice -> SliceFormat.read(slice).stream())
        .anyMatch(Change.Describe.class::isInstance);
  }

  /// No household is in two slices, so only the order within each matters. Taking one record of
  /// each in turn keeps that, and makes about as many records as a gateway would have.
  private byte[][] cut(byte[][] slices) {
    List<Iterator<Change>> left =
        Stream.of(slices)
            .map(slice -> SliceFormat.read(slice).iterator())
            .filter(Iterator::hasNext)
            .toList();
    while (!left.isEmpty()) {
      take(left.stream().map(Iterator::next).toList());
      left = left.stream().filter(Iterator::hasNext).toList();
    }
    append(details.slices(slicing.slices()));
    return records.stream().map(SliceFormat::join).toArray(byte[][]::new);
  }

  private void take(List<Change> turn) {
    var batches = new LinkedHashMap<Kind, PairBatch>();
    var erased = new ArrayList<Household>();
    for (Change change : turn) {
      switch (change) {
        case Change.Pairs pairs ->
            batches
                .computeIfAbsent(new Kind(pairs.load(), pairs.day()), _ -> new PairBatch())
                .addAll(pairs);
        case Change.Erase(Households households) -> households.stream().forEach(erased::add);
        case Change.Describe(DetailColumn column) -> {
          for (int i = 0; i < column.size(); i++) {
            details.set(column.detail(), column.segments()[i], column.value(i));
          }
        }
        default -> throw new Refusal(Reason.MALFORMED, "a slice has a record for every group");
      }
    }
    batches.forEach((kind, batch) -> append(batch.slices(slicing, kind.load, kind.day)));
    append(ErasureSlices.of(erased, slicing));
  }

  private void append(byte[][] slices) {
    for (int group = 0; group < slices.length; group++) {
      if (slices[group].length > 0) {
        records.get(group).add(slices[group]);
      }
    }
  }
}
