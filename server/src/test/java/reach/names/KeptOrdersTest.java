package reach.names;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static reach.names.NameText.CHUNK;
import static reach.names.Samples.names;
import static reach.names.Samples.patient;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.runtime.SystemDisk;

class KeptOrdersTest {
  private static final List<String> PREFIXES = List.of("vendor7", "vendor12/topic3", "z");
  private static final List<String> ONE_CHUNK = names(0, CHUNK);

  @TempDir Path dir;
  private int starts;

  @Test
  void aStartSortsOnlyTheChunksThatAreNew() {
    assertThat(chunksSortedByAStart(names(0, 2 * CHUNK + 5))).isEqualTo(2);
    assertThat(chunksSortedByAStart(names(0, 2 * CHUNK + 5))).isZero();
    assertThat(chunksSortedByAStart(names(0, 3 * CHUNK))).isOne();
  }

  @Test
  void anOrderOfOtherNamesIsReplaced() {
    List<String> names = new ArrayList<>(ONE_CHUNK);
    names.set(0, "az");
    names.set(1, "a");
    assertThat(chunksSortedByAStart(names)).isOne();

    // End to end these are the same bytes.
    names.set(0, "a");
    names.set(1, "za");
    assertThat(chunksSortedByAStart(names)).isOne();

    Collections.swap(names, CHUNK - 1, CHUNK - 2);
    assertThat(chunksSortedByAStart(names)).isOne();

    names.set(CHUNK - 1, names.getLast().replace('v', 'z'));
    assertThat(chunksSortedByAStart(names)).isOne();
    assertThat(chunksSortedByAStart(names)).isZero();
  }

  @Test
  void aDamagedOrUnfinishedOrderIsReplaced() throws IOException {
    assertThat(chunksSortedByAStart(ONE_CHUNK)).isOne();
    Path file = dir.resolve("orders/0");
    byte[] sound = Files.readAllBytes(file);
    for (int at : new int[] {0, 70_001, 2 * CHUNK - 1, 2 * CHUNK, sound.length - 1}) {
      byte[] flipped = sound.clone();
      flipped[at] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
        Files.write(file, damaged);
        assertThat(chunksSortedByAStart(ONE_CHUNK)).isOne();
        assertThat(file).hasBinaryContent(sound);
      }
    }
  }

  @Test
  void aDiskThatTakesNoOrderOnlyCostsTheSort() throws IOException {
    Files.createFile(dir.resolve("orders"));

    assertThat(chunksSortedByAStart(ONE_CHUNK)).isOne();
    assertThat(chunksSortedByAStart(ONE_CHUNK)).isOne();
  }

  @Test
  void aRestartMakesRoomForItsNamesAheadAndGivesThemTheSameNumbers() throws IOException {
    List<String> names = names(0, 4 * CHUNK + 5);
    var catalog = new MemoryCatalog();
    inLists(names).forEach(list -> catalog.appendNames(NameEntry.encode(list), patient()));
    try (var _ = Dictionary.open(dir, catalog)) {
      await().atMost(patient().remaining()).until(() -> Files.exists(dir.resolve("orders/3")));
    }
    catalog.setDown(true);
    try (var dictionary = Dictionary.open(dir, catalog)) {
      await()
          .atMost(patient().remaining())
          .until(() -> dictionary.bytesUsed() >= (long) Long.BYTES * names.size());
      catalog.setDown(false);
      dictionary.sync(patient());

      assertThat(names.stream().mapToInt(dictionary.names()::find).toArray())
          .isEqualTo(IntStream.range(0, names.size()).toArray());
      assertThat(dictionary.names().withPrefixes(PREFIXES).toArray())
          .isEqualTo(NameTableTest.matches(names, PREFIXES));
    }
  }

  /// Also checks a search.
  private int chunksSortedByAStart(List<String> names) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment text = arena.allocate(32L * names.size());
      MemorySegment locators =
          arena.allocate((long) NameText.LOCATOR_BYTES * names.size(), Long.BYTES);
      var orders = new KeptOrders(new SystemDisk(), dir.resolve("orders"));
      var table = new NameTable(() -> text, () -> locators, orders, starts++, names.size(), arena);
      inLists(names).forEach(table::addAll);
      assertThat(table.withPrefixes(PREFIXES).toArray())
          .isEqualTo(NameTableTest.matches(names, PREFIXES));
      int sorted = 0;
      while (table.keepOrder()) {
        sorted++;
      }
      return sorted;
    }
  }

  private static Stream<NameList> inLists(List<String> names) {
    return names.stream().gather(Gatherers.windowFixed(20_000)).map(Samples::list);
  }
}
