package reach.names;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOError;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// The names are in mapped files, so a disk can change them under a running gateway.
class DamagedNamesTest {
  private static final List<String> NAMES = List.of("autos/sedan", "autos/redan", "z", "pets/dogs");
  private static final int TEXT_BYTES = String.join("", NAMES).length();

  /// Every way to read all the names.
  private static final List<Consumer<NameTable>> READS =
      List.of(
          table -> table.addAll(Samples.list(NAMES)),
          table -> table.findAll(Samples.list(NAMES)),
          table -> NAMES.forEach(table::find),
          table -> IntStream.range(0, NAMES.size()).forEach(table::name),
          table -> IntStream.range(1, NAMES.size()).forEach(other -> table.compare(0, other)),
          table -> table.withPrefixes(List.of("autos/s")),
          table -> table.unmatchedPrefixes(List.of("travel"), _ -> true));

  private final Arena arena = Arena.ofConfined();
  private final List<Throwable> stops = new ArrayList<>();

  @BeforeEach
  void catchStops() {
    Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> stops.add(failure));
  }

  @AfterEach
  void release() {
    Thread.currentThread().setUncaughtExceptionHandler(null);
    arena.close();
  }

  @Test
  void aFlipOfAnyBitStopsTheNodeBeforeItIsUsed() {
    MemorySegment files = files(NAMES.size(), TEXT_BYTES + NameList.MAX_NAME_BYTES);
    for (Consumer<NameTable> read : READS) {
      NameTable table = table(files, NAMES);
      for (int bit = 0; bit < Byte.SIZE * (files.byteSize() - NameList.MAX_NAME_BYTES); bit++) {
        flip(files, bit);
        expectStop(() -> read.accept(table));
        flip(files, bit);
      }
      read.accept(table);
      assertThat(table.size()).isEqualTo(NAMES.size());
    }
  }

  @Test
  void aLostWriteStopsTheNodeBeforeItIsUsed() {
    for (Consumer<NameTable> read : READS) {
      MemorySegment files = files(NAMES.size(), TEXT_BYTES);
      NameTable table = table(files, NAMES);
      files.fill((byte) 0);
      expectStop(() -> read.accept(table));
    }
  }

  @Test
  void damageStopsTheSortingOfAChunkAndASearchOfASortedOne() {
    List<String> names = IntStream.range(0, NameText.CHUNK).mapToObj("%05d"::formatted).toList();
    MemorySegment files = files(names.size(), 5 * names.size());
    NameTable table = table(files, names);
    long lastBit = Byte.SIZE * files.byteSize() - 1;
    flip(files, lastBit);
    expectStop(table::sortChunk);
    flip(files, lastBit);
    assertThat(table.sortChunk()).isTrue();
    flip(files, lastBit);
    expectStop(() -> table.withPrefixes(List.of(names.getLast())));
  }

  private void expectStop(Runnable read) {
    stops.clear();
    assertThatThrownBy(read::run).isInstanceOf(IOError.class).isIn(stops);
  }

  /// The locators, and then the text.
  private MemorySegment files(int names, int textBytes) {
    return arena.allocate((long) names * NameText.LOCATOR_BYTES + textBytes, Long.BYTES);
  }

  private NameTable table(MemorySegment files, List<String> names) {
    MemorySegment text = files.asSlice((long) names.size() * NameText.LOCATOR_BYTES);
    var table = new NameTable(() -> text, () -> files, names.size() + 1, arena);
    table.addAll(Samples.list(names));
    return table;
  }

  private static void flip(MemorySegment memory, long bit) {
    long at = bit / Byte.SIZE;
    memory.set(JAVA_BYTE, at, (byte) (memory.get(JAVA_BYTE, at) ^ 1 << bit % Byte.SIZE));
  }
}
