package reach.store.engine.state;

import java.security.SecureRandom;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import reach.store.file.Disk;

/// What a store takes from its surroundings.
///
/// @param salts gives a new random number for each file
/// @param nanos a clock, which only paces purges
/// @param caches whether the store keeps the lists and rows that it read last
public record Environment(
    Disk disk, LongSupplier salts, LongSupplier nanos, Supplier<Limits> limits, boolean caches) {
  /// Each store's memtables are larger or smaller by a random share of up to this.
  private static final double MEMTABLE_SPREAD = 0.2;

  public Environment(Disk disk, LongSupplier salts, LongSupplier nanos, Supplier<Limits> limits) {
    this(disk, salts, nanos, limits, /* caches= */ true);
  }

  /// The same on any machine, as one of four stores in the default heap. It has no caches, since
  /// what they hold decides between reading lists and rows.
  public static Environment repeatable() {
    Limits limits = Limits.of(2L << 30, 4);
    return new Environment(
        Disk.REAL, new Random(0)::nextLong, () -> 0, () -> limits, /* caches= */ false);
  }

  /// For a store of a running node. A group's replicas take the same changes, so with equal
  /// memtables they would all flush and merge at once, and leave queries no quick one to turn to.
  public static Environment ofNode() {
    var random = new SecureRandom();
    double scale = 1 + random.nextDouble(-MEMTABLE_SPREAD, MEMTABLE_SPREAD);
    return new Environment(
        Disk.REAL,
        random::nextLong,
        System::nanoTime,
        () -> SharedHeap.limitsOfAStore().withMemtablesScaled(scale));
  }
}
