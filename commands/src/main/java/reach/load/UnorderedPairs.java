package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;
import reach.load.input.BadInput;
import reach.load.row.ChangeColumns;

/// Finds the pairs that Delta's change feed both adds and removes, when it has lost its versions.
///
/// The order of those rows tells nothing: one commit's come in any order, and an export need not
/// sort the commits. Every other pair ends the same in any order.
final class UnorderedPairs {
  private final int mostRemembered;
  private final LongSet added = new LongOpenHashSet();
  private final LongSet removed = new LongOpenHashSet();
  private @Nullable String doubt;

  UnorderedPairs(int mostRemembered) {
    this.mostRemembered = mostRemembered;
  }

  void add(PairChange pair) {
    keep(pair);
    remember(pair, added);
  }

  /// For an update that leaves the pair as it is. A removal may follow that, since nothing adds it.
  void keep(PairChange pair) {
    check(pair, removed);
  }

  void remove(PairChange pair) {
    check(pair, added);
    remember(pair, removed);
  }

  boolean isInDoubt() {
    return doubt != null;
  }

  void refuseIfInDoubt() {
    if (doubt != null) {
      throw new BadInput(
          "%s, and Delta's rows tell which came last only by %s; keep that column, or write add and remove if the rows are in order"
              .formatted(doubt, ChangeColumns.VERSION));
    }
  }

  private void check(PairChange pair, LongSet opposite) {
    if (doubt == null && opposite.contains(pair.key())) {
      doubt =
          "a pair of %s is both added and removed by here"
              .formatted(BadInput.quote(new String(pair.segment(), UTF_8)));
    } else if (doubt == null && opposite.size() >= mostRemembered) {
      doubt = "there are too many rows to tell whether a pair is both added and removed";
    }
  }

  private void remember(PairChange pair, LongSet same) {
    if (same.size() < mostRemembered) {
      same.add(pair.key());
    }
  }
}
