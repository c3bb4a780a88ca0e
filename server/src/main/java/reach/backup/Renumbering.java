package reach.backup;

import com.github.luben.zstd.Zstd;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import reach.base.Reason;
import reach.base.Refusal;
import reach.names.NameList;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Gives a backup's segments their numbers in this cluster. Unused names get none, so the two
/// differ. Not thread-safe.
///
/// It travels as a zstd frame with a varint for each saved number: the step from the last new
/// number, which is nearly always 1, or 0 for an unused name.
final class Renumbering {
  private static final int UNUSED = -1;

  private final Function<NameList, int[]> intern;
  private final WireWriter steps = new WireWriter();
  private int last = UNUSED;

  /// @param intern as [reach.names.Dictionary#intern]
  Renumbering(Function<NameList, int[]> intern) {
    this.intern = intern;
  }

  /// Takes the next saved names, of which the empty ones are unused.
  void add(List<String> names) {
    for (int from = 0, to = 0; from < names.size(); from = to) {
      var used = new NameList();
      for (; to < names.size() && !used.full(); to++) {
        if (!names.get(to).isEmpty()) {
          used.add(names.get(to));
        }
      }
      int[] numbers = intern.apply(used);
      int next = 0;
      for (String name : names.subList(from, to)) {
        int number = name.isEmpty() ? last : numbers[next++];
        steps.writeVarint(number - last);
        last = number;
      }
    }
  }

  byte[] toBytes() {
    return Zstd.compress(steps.toBytes());
  }

  /// From a saved number to the new one.
  static IntUnaryOperator read(byte[] bytes) {
    byte[] steps = Zstd.decompress(bytes);
    var in = new WireReader(steps);
    // Nearly every step is one byte. A list that grew would need 1 GB for 100M names.
    var numbers = new IntArrayList(steps.length);
    for (int last = UNUSED; in.hasMore(); ) {
      int step = (int) in.readVarint();
      last += step;
      numbers.add(step == 0 ? UNUSED : last);
    }
    return saved -> {
      int number = saved < numbers.size() ? numbers.getInt(saved) : UNUSED;
      if (number == UNUSED) {
        throw new Refusal(Reason.CONFLICT, "the backup has no name for its segment " + saved);
      }
      return number;
    };
  }
}
