package reach.archive;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.sketch.Household;
import reach.sketch.Households;

/// A group's erased households, apart from its store, so that the restore of an older backup can
/// leave them out even if that store is damaged.
///
/// A page has up to 100,000 fingerprints, each a position of 8 bytes and a placement of 4,
/// big-endian. They are in the order of their erasure, so only the last page changes.
public final class SavedErasures {
  static final int PAGE_HOUSEHOLDS = 100_000;
  private static final int HOUSEHOLD_BYTES = Long.BYTES + Integer.BYTES;

  private SavedErasures() {}

  public static List<Chunk> save(Households erased, ChunkWriter writer) {
    return pages(erased).map(page -> writer.save(toBytes(page))).toList();
  }

  /// Each is few enough for one change.
  static Stream<List<Household>> pages(Households erased) {
    return IntStream.range(0, erased.size())
        .mapToObj(i -> new Household(erased.positions()[i], erased.placements()[i]))
        .gather(Gatherers.windowFixed(PAGE_HOUSEHOLDS));
  }

  static byte[] toBytes(List<Household> page) {
    ByteBuffer out = ByteBuffer.allocate(page.size() * HOUSEHOLD_BYTES);
    page.forEach(household -> out.putLong(household.position()).putInt(household.placement()));
    return out.array();
  }

  public static List<Household> load(Archive archive, Chunk page) {
    return parse(archive.load(page));
  }

  static List<Household> parse(byte[] page) {
    List<Household> households = new ArrayList<>();
    for (ByteBuffer in = ByteBuffer.wrap(page); in.hasRemaining(); ) {
      households.add(new Household(in.getLong(), in.getInt()));
    }
    return households;
  }
}
