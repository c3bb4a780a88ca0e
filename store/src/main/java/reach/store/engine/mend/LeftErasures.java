package reach.store.engine.mend;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import reach.base.Refusal;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Index;
import reach.store.file.Frames;
import reach.store.log.LogFormat;
import reach.store.record.LittleEndian;

/// The numbers of a copy's erased households in the order of their erasure, as far as its files
/// still show them. The index has their count, the logs the last, and the tables end with the rest.
final class LeftErasures {
  static final int UNKNOWN = -1;

  private final int[] numbers;
  private int firstCertain;
  private int saved = UNKNOWN;

  LeftErasures(Index index) throws IOException {
    numbers = new int[index.totals().erased()];
    Arrays.fill(numbers, UNKNOWN);
    firstCertain = numbers.length;
    if (!readBackwards(index.afterTables())) {
      return;
    }
    saved = firstCertain;
    List<Generation> all = index.generations();
    boolean _ = readBackwards(all.subList(0, all.size() - index.afterTables().size()));
    Index.SavedTables tables = index.tables();
    if (tables != null && firstCertain > 0) {
      read(tables);
    }
  }

  /// Says whether all that it needed were sound.
  private boolean readBackwards(List<Generation> generations) throws IOException {
    for (Generation generation : generations.reversed()) {
      List<int[]> erasures = new ArrayList<>();
      try (var frames = new Frames(generation.log().file(), 0, generation.logBytes())) {
        while (firstCertain > 0 && frames.hasNext()) {
          erasures.addAll(LogFormat.erasuresIn(frames.next()));
        }
      } catch (Refusal _) {
        return false;
      }
      for (int[] erased : erasures.reversed()) {
        firstCertain -= erased.length;
        System.arraycopy(erased, 0, numbers, firstCertain, erased.length);
      }
    }
    return true;
  }

  private void read(Index.SavedTables tables) throws IOException {
    // They are followed only by their frame's checksum.
    long start = tables.bytes() - Integer.BYTES * (saved + 1L);
    if (tables.file().path().toFile().length() <= start) {
      return;
    }
    byte[] bytes;
    try (InputStream in = tables.file().open(start)) {
      bytes = in.readNBytes(Integer.BYTES * firstCertain);
    }
    LeftTables.forEachFrame(
        tables.file(),
        tables.bytes(),
        frame ->
            firstCertain = frame.end() == tables.bytes() && frame.isSound() ? 0 : firstCertain);
    for (int place = 0; place < bytes.length / Integer.BYTES; place++) {
      int number = LittleEndian.intAt(bytes, Integer.BYTES * place);
      numbers[place] = number > 0 || isCertain(place) ? number : UNKNOWN;
    }
  }

  int count() {
    return numbers.length;
  }

  /// How many of them the saved tables had, or [#UNKNOWN].
  int saved() {
    return saved;
  }

  int numberAt(int place) {
    return numbers[place];
  }

  boolean isCertain(int place) {
    return place >= firstCertain;
  }
}
