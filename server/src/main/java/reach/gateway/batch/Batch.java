package reach.gateway.batch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Deadline;
import reach.change.PairBatch;
import reach.manifest.ChangeRequest.Kind;
import reach.manifest.PrefixCover;
import reach.names.Dictionary;
import reach.names.NameList;
import reach.sketch.Household;

/// Turns one upload's rows into pairs of numbers. Not thread-safe.
///
/// The newest rows form a small window, whose segments are looked up together. Until then each has
/// its name's place in the window for a number. A segment that is not known gets a provisional
/// number until [#finish], the only step with an effect outside. That commits a removal's name too,
/// since this gateway may merely not have heard of it yet.
public final class Batch implements BatchCsv.Sink, FormConverter.Target, AutoCloseable {
  /// The most that a row costs, counting growing arrays and the slices made from them.
  public static final int BYTES_PER_ROW = 96;

  public static final int FIXED_BYTES = 512 << 10;
  private static final int WINDOW_ROWS = 1024;

  /// The first provisional number, which no segment can have.
  private static final int PROVISIONAL = Dictionary.MAX_NAMES;

  private final Dictionary dictionary;
  private final Runnable checkOpColumn;
  private final LongConsumer charge;
  private final DigestFolder digests;
  private final PairBatch pairs;
  private final NameList windowNames = new NameList();
  private final NameList waitingNames = new NameList();
  private final PrefixCover prefixes = new PrefixCover();
  private final NewNames queuedNames;
  private int provisionalNumbers;
  private int windowStart;
  private boolean hasAdds;
  private boolean hasRemovals;

  /// @param expectedRows a guess, for which the caller has reserved memory
  /// @param charge told, as it grows, how much memory the batch needs
  /// @param checkOpColumn refuses if this request may not have an `op` column
  public Batch(
      Dictionary dictionary,
      Path scratch,
      int expectedRows,
      LongConsumer charge,
      Runnable checkOpColumn,
      DigestFolder digests) {
    this.digests = digests;
    this.checkOpColumn = checkOpColumn;
    this.dictionary = dictionary;
    this.charge = charge;
    pairs = new PairBatch(expectedRows);
    queuedNames = new NewNames(scratch);
  }

  @Override
  public void hasOpColumn() {
    checkOpColumn.run();
  }

  @Override
  public void row(
      byte[] bytes,
      int segment,
      int segmentLength,
      int household,
      int householdLength,
      boolean removes) {
    if (!windowNames.endsWith(bytes, segment, segmentLength)) {
      windowNames.add(bytes, segment, segmentLength);
      prefixes.add(bytes, segment, segmentLength);
    }
    digests.fold(bytes, household, householdLength, removes, this);
    if (pairs.size() - windowStart >= WINDOW_ROWS) {
      lookUpWindow();
    }
  }

  @Override
  public void pair(byte[] bytes, int from, int length, boolean removes) {
    Household fingerprint = Household.of(bytes, from, length);
    if (removes) {
      hasRemovals = true;
      pairs.remove(fingerprint, windowNames.size() - 1);
    } else {
      hasAdds = true;
      pairs.add(fingerprint, windowNames.size() - 1);
    }
  }

  /// A few that cover its segments' IDs.
  List<String> prefixes() {
    return prefixes.toList();
  }

  /// What its rows do.
  Kind[] kinds() {
    return Stream.of(Kind.ADDS, Kind.REMOVES)
        .filter(kind -> kind == Kind.ADDS ? hasAdds : hasRemovals)
        .toArray(Kind[]::new);
  }

  /// Its segments' numbers. Before [#finish], a new one's is that of no segment.
  RoaringBitmap segments() {
    lookUpWindow();
    return pairs.segments();
  }

  /// Commits the new names, and returns every pair.
  public PairBatch finish(Deadline deadline) {
    lookUpWindow();
    queueWaiting();
    var numbers = new IntArrayList(provisionalNumbers);
    while (numbers.size() < provisionalNumbers) {
      numbers.addElements(numbers.size(), dictionary.intern(queuedNames.remove(), deadline));
    }
    if (!numbers.isEmpty()) {
      pairs.renumber(
          0, segment -> segment < PROVISIONAL ? segment : numbers.getInt(segment - PROVISIONAL));
    }
    return pairs;
  }

  @Override
  public void close() throws IOException {
    queuedNames.close();
  }

  private void lookUpWindow() {
    long rows = pairs.size();
    charge.accept(
        FIXED_BYTES
            + rows * BYTES_PER_ROW
            + queuedNames.heapBytes()
            + digests.spellings().heapBytes());
    int[] numbers = dictionary.findAll(windowNames);
    for (int name = 0; name < numbers.length; name++) {
      if (numbers[name] < 0) {
        if (waitingNames.full()) {
          queueWaiting();
        }
        waitingNames.add(windowNames, name);
        numbers[name] = PROVISIONAL + provisionalNumbers++;
      }
    }
    pairs.renumber(windowStart, name -> numbers[name]);
    windowStart = pairs.size();
    windowNames.clear();
  }

  private void queueWaiting() {
    if (waitingNames.size() > 0) {
      queuedNames.add(waitingNames);
      waitingNames.clear();
    }
  }
}
