package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/// What a check found in its inputs, by which a user can tell that they are read as meant. Safe to
/// share between threads.
public final class Census {
  private static final int SAMPLE_PAIRS = 3;

  private final DistinctCount segments = new DistinctCount();
  private final DistinctCount households = new DistinctCount();
  private final List<String> samples = new CopyOnWriteArrayList<>();

  /// Takes the IDs as CSV cells.
  void add(byte[] segment, byte[] household) {
    boolean newSegment = segments.add(segment);
    boolean newHousehold = households.add(household);
    if ((newSegment || newHousehold) && samples.size() < SAMPLE_PAIRS) {
      samples.add(
          "segment %s, household %s"
              .formatted(new String(segment, UTF_8), new String(household, UTF_8)));
    }
  }

  public DistinctCount segments() {
    return segments;
  }

  public DistinctCount households() {
    return households;
  }

  /// A few of the first pairs, in words.
  public List<String> samples() {
    return samples.stream().limit(SAMPLE_PAIRS).toList();
  }

  /// Counts exactly up to a limit. Past it, it keeps only the hashes that end in enough zero bits,
  /// which gives a standard error of at most 0.15%.
  public static final class DistinctCount {
    private static final int MOST_KEPT = 1_000_000;
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private final LongSet kept = new LongOpenHashSet();
    private volatile int zeroBits;

    /// Says whether the ID is known to be new.
    private boolean add(byte[] id) {
      long hash = HASHER.hashBytesToLong(id);
      return isSampled(hash) && keep(hash);
    }

    private synchronized boolean keep(long hash) {
      boolean added = isSampled(hash) && kept.add(hash);
      if (kept.size() > MOST_KEPT) {
        zeroBits = zeroBits + 1;
        kept.removeIf((long other) -> !isSampled(other));
      }
      return added;
    }

    private boolean isSampled(long hash) {
      return Long.numberOfTrailingZeros(hash) >= zeroBits;
    }

    public synchronized long value() {
      return (long) kept.size() << zeroBits;
    }

    public boolean isExact() {
      return zeroBits == 0;
    }
  }
}
