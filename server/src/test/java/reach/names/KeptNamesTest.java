package reach.names;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static reach.names.Samples.list;
import static reach.names.Samples.names;
import static reach.names.Samples.patient;

import java.io.IOError;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.runtime.Disk;
import reach.runtime.FixedStamps;
import reach.runtime.Stamps;
import reach.runtime.SystemDisk;
import reach.wire.Checksum;

class KeptNamesTest {
  private MemoryCatalog catalog = new MemoryCatalog();
  private final Set<String> logged = new LinkedHashSet<>();
  private Stamps stamps = Stamps.NONE;
  @TempDir Path dir;

  @Test
  void aRestartReplaysOnlyTheEntriesThatWereNotKept() throws Exception {
    try (var dictionary = open()) {
      for (int from = 0; from < 150_000; from += 15_000) {
        log(names(from, from + 20_000));
        dictionary.sync(patient());
        dictionary.keepNow();
      }
    }
    assertThat(entriesReplayedByAStart()).isZero();

    log(names(150_000, 170_000));
    assertThat(entriesReplayedByAStart()).isOne();
    assertThat(entriesReplayedByAStart()).isZero();
  }

  /// With 30M names and one core, the replay can keep plans waiting for over 30 s.
  @Test
  void aRestartSoonAfterAnotherReplaysNothing() throws Exception {
    logAnew("a", "b");
    var _ = entriesReplayedByAStart();
    open().close();

    assertThat(entriesReplayedByAStart()).isZero();
  }

  @Test
  void stampedNamesAreTakenWithoutReadingTheLog() throws Exception {
    stamps = new FixedStamps("own");
    logAnew("a", "b", "c");
    assertThat(entriesReplayedByAStart()).isEqualTo(3);
    log(List.of("d"));
    int before = catalog.entriesRead();

    assertThat(entriesReplayedByAStart()).isOne();
    assertThat(catalog.entriesRead() - before).isOne();
  }

  @Test
  void aStampOfAnotherCatalogOrOfOtherNamesVouchesForNothing() throws Exception {
    stamps = new FixedStamps("first");
    logAnew("a", "b", "c");
    var _ = entriesReplayedByAStart();
    byte[] firstStamp = Files.readAllBytes(kept(KeptNames.STAMP));

    stamps = new FixedStamps("second");
    logAnew("b", "a", "c");
    assertThat(entriesReplayedByAStart()).isEqualTo(3);

    stamps = new FixedStamps("first");
    logAnew("a", "b", "c");
    Files.write(kept(KeptNames.STAMP), firstStamp);
    assertThat(entriesReplayedByAStart()).isEqualTo(3);
  }

  @Test
  void theCopiesThatAStartGoesOnWithStayTheirOwnLength() throws Exception {
    logAnew("a", "b");
    var _ = entriesReplayedByAStart();
    open().close();

    assertThat(Files.size(kept(KeptNames.TEXT))).isLessThan(1_000);
  }

  @Test
  void namesOfAnotherLogArePassedOver() throws Exception {
    logAnew("a", "b", "c");
    assertThat(entriesReplayedByAStart()).isEqualTo(3);
    logAnew("b", "a", "c");
    assertThat(entriesReplayedByAStart()).isEqualTo(3);
    logAnew("b", "a", "d", "c", "e", "f");
    assertThat(entriesReplayedByAStart()).isEqualTo(6);
    logAnew("b", "a");
    assertThat(entriesReplayedByAStart()).isEqualTo(2);
    logAnew();
    assertThat(entriesReplayedByAStart()).isZero();
  }

  @Test
  void aLaggingVoterDelaysTheKeptNamesButDoesNotWasteThem() throws Exception {
    logAnew("a", "b", "c");
    assertThat(entriesReplayedByAStart()).isEqualTo(3);
    int before = catalog.entriesRead();
    catalog.showOnly(2);
    try (var dictionary = open()) {
      await().until(() -> catalog.entriesRead() >= before + 2);
      assertThat(dictionary.names().size()).isZero();
      catalog.showOnly(3);

      assertHasTheLog(dictionary);
      assertThat(dictionary.entriesReplayed()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageToAnyByteOnlyCostsTheReplay(boolean stamped, @TempDir Path sound) throws Exception {
    stamps = stamped ? new FixedStamps("own") : Stamps.NONE;
    logAnew("autos", "pets");
    assertThat(entriesReplayedByAStart()).isEqualTo(2);
    FileUtils.copyDirectory(kept("").toFile(), sound.toFile());
    for (String file :
        List.of(
            KeptNames.TEXT, KeptNames.LOCATORS, KeptNames.MARK, KeptNames.STAMP, KeptIndex.INDEX)) {
      byte[] bytes = Files.readAllBytes(sound.resolve(file));
      for (int at = 0; at < bytes.length; at++) {
        byte[] flipped = bytes.clone();
        flipped[at] ^= 1;
        for (byte[] damaged : List.of(flipped, Arrays.copyOf(bytes, at))) {
          FileUtils.copyDirectory(sound.toFile(), kept("").toFile());
          Files.write(kept(file), damaged);
          try (var dictionary = open()) {
            assertHasTheLog(dictionary);
          }
        }
      }
    }
  }

  /// The copy of a damaged scratch file passes its own checksum.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageThatWasCopiedOnlyCostsTheReplay(boolean stamped) throws Exception {
    stamps = stamped ? new FixedStamps("own") : Stamps.NONE;
    logAnew("a", "b", "c");
    assertThat(entriesReplayedByAStart()).isEqualTo(3);
    damageAsIfCopied(KeptNames.TEXT, 1);
    assertThat(entriesReplayedByAStart()).isEqualTo(3);
    for (int at = NameText.LOCATOR_BYTES; at < 2 * NameText.LOCATOR_BYTES; at++) {
      damageAsIfCopied(KeptNames.LOCATORS, at);
      assertThat(entriesReplayedByAStart()).isEqualTo(3);
    }
    assertThat(entriesReplayedByAStart()).isZero();
  }

  @Test
  void anIndexThatIsDamagedOrCutIsMadeAgainFromTheKeptNames() throws Exception {
    for (int from = 0; from < 140_000; from += 20_000) {
      log(names(from, from + 20_000));
    }
    assertThat(entriesReplayedByAStart()).isEqualTo(7);
    byte[] sound = Files.readAllBytes(kept(KeptIndex.CELLS));
    assertThat(sound.length).isGreaterThan(2 * HashIndex.PAGE_BYTES);
    byte[] lastPageLost = sound.clone();
    Arrays.fill(lastPageLost, sound.length - HashIndex.PAGE_BYTES, sound.length, (byte) 0);

    for (byte[] damaged : List.of(lastPageLost, Arrays.copyOf(sound, sound.length - 1))) {
      Files.write(kept(KeptIndex.CELLS), damaged);
      assertThat(entriesReplayedByAStart()).isZero();
    }
  }

  @Test
  void aNameThatWasDamagedBeforeItWasKeptWithItsIndexStopsOnlyOneStart() throws Exception {
    logAnew("a", "b", "c");
    assertThat(entriesReplayedByAStart()).isEqualTo(3);
    try (var dictionary = open()) {
      assertHasTheLog(dictionary);
      // This start has mapped the file.
      Files.write(kept(KeptNames.TEXT), new byte[] {'a', 'x'}, StandardOpenOption.WRITE);
      dictionary.keepNow();
    }
    try (var dictionary = open()) {
      dictionary.sync(patient());
      assertThatThrownBy(() -> dictionary.names().name(1)).isInstanceOf(IOError.class);
    }
    assertThat(entriesReplayedByAStart()).isEqualTo(3);
  }

  @Test
  void cuttingTheCopiesOfARunningGatewayDoesItNoHarmAndTheyAreMadeAgain() throws Exception {
    logAnew("a", "b");
    assertThat(entriesReplayedByAStart()).isEqualTo(2);
    try (var dictionary = open()) {
      assertHasTheLog(dictionary);
      dictionary.keepNow();
      Files.write(kept(KeptNames.TEXT), new byte[0]);
      log(List.of("c"));
      assertHasTheLog(dictionary);
      dictionary.keepNow();
      dictionary.keepNow();
    }
    assertThat(entriesReplayedByAStart()).isZero();
  }

  @Test
  void theCopiesGoBeforeTheDiskIsFullAndReturnWithRoom() throws Exception {
    var spare = new AtomicLong(1_000);
    Disk disk = withSpare(spare);
    logAnew("a", "b");
    try (var dictionary = new Dictionary(disk, dir, catalog, stamps, 10)) {
      assertHasTheLog(dictionary);
      for (long bytes : new long[] {1_000, 40, 40, 1_000}) {
        spare.set(bytes);
        dictionary.keepNow();
        assertThat(Files.exists(kept(KeptNames.TEXT))).isEqualTo(bytes == 1_000);
      }
    }
  }

  @Test
  void theOrdersGoTooAndAreNotWrittenIntoTheReserve() throws Exception {
    var spare = new AtomicLong(1L << 30);
    Path orders = dir.resolve("orders");
    try (var dictionary = new Dictionary(withSpare(spare), dir, catalog, stamps, 80_000)) {
      for (int from = 0; from < 80_000; from += 20_000) {
        log(names(from, from + 20_000));
      }
      await().atMost(patient().remaining()).until(() -> Files.exists(orders.resolve("0")));
      spare.set(-1);
      dictionary.keepNow();
      assertThat(orders).doesNotExist();
    }
    new KeptOrders(withSpare(spare), orders).keep(0, 0, new char[NameText.CHUNK]);
    assertThat(orders).doesNotExist();
  }

  @Test
  void aCopyThatHasAnotherNameIsNotMapped() throws Exception {
    logAnew("a", "b");
    var _ = entriesReplayedByAStart();
    Files.createLink(dir.resolve("link"), kept(KeptNames.TEXT));
    assertThat(entriesReplayedByAStart()).isPositive();
  }

  private static Disk withSpare(AtomicLong spare) {
    Disk real = new SystemDisk();
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) ->
                method.getName().equals("spareBytes")
                    ? spare.get()
                    : method.invoke(real, arguments));
  }

  private void damageAsIfCopied(String file, int at) throws IOException {
    byte[] bytes = Files.readAllBytes(kept(file));
    bytes[at] ^= 1;
    Files.write(kept(file), bytes);
    KeptNames was = KeptNames.readFrom(kept(""));
    int text = Checksum.of(Files.readAllBytes(kept(KeptNames.TEXT)));
    int locators = Checksum.of(Files.readAllBytes(kept(KeptNames.LOCATORS)));
    Files.write(
        kept(KeptNames.MARK), new KeptNames(was.seed(), was.mark(), text, locators).toBytes());
  }

  /// Also checks every number, and keeps the names again.
  private long entriesReplayedByAStart() throws Exception {
    try (var dictionary = open()) {
      assertHasTheLog(dictionary);
      dictionary.keepNow();
      return dictionary.entriesReplayed();
    }
  }

  private void assertHasTheLog(Dictionary dictionary) {
    dictionary.sync(patient());
    assertThat(IntStream.range(0, dictionary.names().size()).mapToObj(dictionary.names()::name))
        .isEqualTo(List.copyOf(logged));
    assertThat(logged.stream().mapToInt(dictionary.names()::find).toArray())
        .isEqualTo(IntStream.range(0, logged.size()).toArray());
  }

  private Dictionary open() throws IOException {
    return Dictionary.open(dir, catalog, stamps);
  }

  private Path kept(String file) {
    return dir.resolve("kept").resolve(file);
  }

  /// Another catalog, with an entry for each name.
  private void logAnew(String... names) {
    catalog = new MemoryCatalog();
    logged.clear();
    for (String name : names) {
      log(List.of(name));
    }
  }

  private void log(List<String> names) {
    catalog.appendNames(NameEntry.encode(list(names)), patient());
    logged.addAll(names);
  }
}
