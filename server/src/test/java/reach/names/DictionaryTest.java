package reach.names;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static reach.names.Samples.list;
import static reach.names.Samples.names;
import static reach.names.Samples.patient;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;

class DictionaryTest {
  private final MemoryCatalog catalog = new MemoryCatalog();
  @TempDir Path dir;
  private Dictionary dictionary;

  @BeforeEach
  void open() throws IOException {
    dictionary = Dictionary.open(dir, catalog);
  }

  @AfterEach
  void close() {
    dictionary.close();
  }

  @Test
  void aNumberIsTheOrderOfFirstAppearance() {
    log("b", "a", "b");
    log("a", "c");
    dictionary.sync(patient());

    assertThat(dictionary.findAll(list("a", "b", "c", "d"))).containsExactly(1, 0, 2, -1);
    assertThat(dictionary.intern(list("d", "a", "d"), patient())).containsExactly(3, 1, 3);
    assertThat(catalog.namesLogged()).isEqualTo(6);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aLookUpThatMissesMemoryReadsNothingAhead() throws IOException {
    String mappings = Files.readString(Path.of("/proc/self/smaps"));
    var scratch = Pattern.compile("(?s)" + Pattern.quote(dir + "/") + ".*?VmFlags:([^\n]*)");

    assertThat(scratch.matcher(mappings).results().map(mapping -> mapping.group(1)))
        .hasSize(2)
        .allMatch(flags -> flags.contains(" rr"));
  }

  @Test
  void aGatewayThatHasJustStartedAppendsNoKnownNameAgain() {
    catalog.appendUnseen(NameEntry.encode(list("a", "b")));

    assertThat(dictionary.intern(list("b", "c"), patient())).containsExactly(1, 2);
    assertThat(catalog.namesLogged()).isEqualTo(3);
  }

  @Test
  void followsTheLogUnasked() {
    log("a");
    await().until(() -> dictionary.names().find("a") == 0);
  }

  @Test
  void aRestartGivesTheSameNumbersAndLeavesNoFiles() throws IOException {
    int[] numbers = dictionary.intern(list(names(0, 5000)), patient());
    close();
    assertThat(dir).isEmptyDirectory();
    open();
    dictionary.sync(patient());

    assertThat(dictionary.findAll(list(names(0, 5000)))).isEqualTo(numbers);
  }

  @Test
  void syncWaitsForALaggingReadRatherThanReturningEarly() {
    catalog.showOnly(0);
    log("a");
    assertThatThrownBy(() -> dictionary.sync(Deadline.after(Duration.ofMillis(100))))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.reason()).isEqualTo(Reason.UNAVAILABLE));

    catalog.showOnly(1);
    dictionary.sync(patient());
    assertThat(dictionary.names().size()).isEqualTo(1);
  }

  @Test
  void anUnreadableEntryIsNeverSkipped() {
    catalog.appendNames(new byte[] {2}, patient());
    log("a");

    await()
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> dictionary.sync(Deadline.after(Duration.ofMillis(50))))
                    .hasMessageContaining("format version 2"));
    assertThat(dictionary.names().size()).isZero();
  }

  @Test
  void aFailedAppendReleasesItsNames() {
    catalog.setDown(true);
    assertThatThrownBy(() -> dictionary.intern(list("a"), patient())).isInstanceOf(Refusal.class);
    catalog.setDown(false);

    assertThat(dictionary.intern(list("a"), patient())).containsExactly(0);
  }

  @Test
  void concurrentBatchesAppendEachNameOnce() throws Exception {
    List<Callable<Boolean>> batches = new ArrayList<>();
    for (int seed = 0; seed < 16; seed++) {
      List<String> names = new ArrayList<>(names(seed * 1000, seed * 1000 + 10_000));
      Collections.shuffle(names, new Random(seed));
      batches.add(
          () ->
              IntStream.of(dictionary.intern(list(names), patient()))
                  .mapToObj(dictionary.names()::name)
                  .toList()
                  .equals(names));
    }
    try (var threads = Executors.newCachedThreadPool()) {
      assertThat(threads.invokeAll(batches)).allMatch(Future::resultNow);
    }
    assertThat(catalog.namesLogged()).isEqualTo(25_000);
  }

  @Test
  void aLaggingGatewayLearnsTheNumbersThatAnotherChose() throws IOException {
    try (var other = Dictionary.open(dir, catalog)) {
      dictionary.intern(list("a", "b"), patient());
      assertThat(other.intern(list("c", "b", "a"), patient())).containsExactly(2, 1, 0);
    }
  }

  @Test
  void readersNeverMissANameWhileTheIndexGrows() throws Exception {
    int total = 1_000_000;
    NameList early = list(names(0, 2000));
    int[] numbers = dictionary.intern(early, patient());
    try (var threads = Executors.newCachedThreadPool()) {
      Future<?> writer =
          threads.submit(
              () -> {
                for (int from = 0; from < total; from += 20_000) {
                  dictionary.intern(list(names(from, from + 20_000)), patient());
                }
              });
      do {
        assertThat(dictionary.findAll(early)).isEqualTo(numbers);
      } while (!writer.isDone());
      writer.get();
    }
    assertThat(IntStream.range(0, total).filter(n -> dictionary.names().find(Samples.name(n)) != n))
        .isEmpty();
  }

  @Test
  void prefixesCoverNamesThatArriveLaterAndOldResultsDoNotChange() {
    List<String> prefixes = List.of("vendor7", "vendor12/topic3");
    RoaringBitmap before = new RoaringBitmap();
    for (int size = 0; size < 150_000; size += 30_000) {
      dictionary.intern(list(names(size, size + 30_000)), patient());
      RoaringBitmap now = dictionary.names().withPrefixes(prefixes);

      assertThat(before.toArray()).isEqualTo(NameTableTest.matches(names(0, size), prefixes));
      assertThat(now.toArray()).isEqualTo(NameTableTest.matches(names(0, size + 30_000), prefixes));
      before = now;
    }
  }

  @Test
  void aPrefixIsUnmatchedUnlessAPresentSegmentHasIt() {
    List<String> all = names(0, 150_000);
    for (int size = 0; size < all.size(); size += 30_000) {
      dictionary.intern(list(all.subList(size, size + 30_000)), patient());
    }
    var random = new Random(1);
    List<String> prefixes = new ArrayList<>(List.of("", "zz", "Vendor7"));
    for (int i = 0; i < 100; i++) {
      String name = all.get(random.nextInt(all.size()));
      prefixes.addAll(List.of(name, name + " ", name.substring(0, random.nextInt(name.length()))));
    }

    for (int every : new int[] {1, 7, 1_000, 1}) {
      IntPredicate present = segment -> segment % every == 0;
      List<String> kept =
          IntStream.range(0, all.size()).filter(present).mapToObj(all::get).toList();
      assertThat(dictionary.names().unmatchedPrefixes(prefixes, present))
          .isEqualTo(
              prefixes.stream()
                  .filter(prefix -> kept.stream().noneMatch(name -> name.startsWith(prefix)))
                  .toList());
    }
  }

  @Test
  void namesPastTheLimitAreRefusedAndIgnored() throws IOException {
    try (var small = new Dictionary(dir, catalog, 3)) {
      small.intern(list("a", "b"), patient());
      assertThatThrownBy(() -> small.intern(list("c", "d"), patient()))
          .hasMessageContaining("at most 3 segments");
      log("e", "f");
      small.sync(patient());

      assertThat(small.findAll(list("c", "e", "f"))).containsExactly(-1, 2, -1);
      assertThat(small.intern(list("a", "e"), patient())).containsExactly(0, 2);
    }
  }

  private void log(String... names) {
    catalog.appendNames(NameEntry.encode(list(names)), patient());
  }
}
