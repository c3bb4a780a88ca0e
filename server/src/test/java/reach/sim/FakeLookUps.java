package reach.sim;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import reach.sketch.Household;
import reach.store.LookUps;

/// A [FakeStore]'s look-ups for a slice. Each place asks whether the store has one of the batches
/// whose numbers are near the slice's own, so the answers differ from one snapshot to the next.
final class FakeLookUps implements LookUps {
  static final int PLACES = 300;

  /// What a store's look-ups meet.
  interface Setting {
    Setting IN_MEMORY = () -> false;

    boolean onDisk();

    default boolean lies() {
      return false;
    }

    default void awaitDisk() {}

    default void spared(int lookUps) {}
  }

  private static final int NEAR = 7;

  private final Setting setting;
  private final BitSet batches;
  private final long digest;
  private final int batch;
  private final BitSet searched = new BitSet();
  private boolean lied;

  FakeLookUps(Setting setting, String identity, BitSet batches, byte[] slice) {
    this.setting = setting;
    this.batches = batches;
    digest = Objects.hash(identity, batches.cardinality(), Arrays.hashCode(slice));
    batch = slice.length == 0 ? 0 : ByteBuffer.wrap(slice).getInt(1);
  }

  @Override
  public long digest() {
    return digest;
  }

  @Override
  public int startOf(int share) {
    return share * PLACES / SHARES;
  }

  @Override
  public void search(int[] places, BitSet present) {
    // Decided for a whole slice, since a sample is sure to notice only a share that is all wrong.
    lied = searched.isEmpty() ? setting.lies() : lied;
    setting.awaitDisk();
    for (int place : places) {
      if (searched.get(place)) {
        throw new AssertionError("a change was looked up twice");
      }
      searched.set(place);
      present.set(place, truthAt(place) != lied);
    }
  }

  @Override
  public Pair pairAt(int place) {
    return new Pair(new Household(0, 0), Math.max(0, batch + place % NEAR - NEAR / 2));
  }

  private boolean truthAt(int place) {
    return batches.get(pairAt(place).segment());
  }

  /// Fails if a sound store is about to apply a wrong bit.
  void check(BitSet present) {
    for (int place = 0; place < PLACES && !lied; place++) {
      if (present.get(place) != truthAt(place)) {
        throw new AssertionError("a replica took a wrong bit for batch " + batch);
      }
    }
    setting.spared(PLACES - searched.cardinality());
  }
}
