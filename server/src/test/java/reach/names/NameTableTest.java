package reach.names;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import reach.plan.Names;

class NameTableTest {
  /// Few letters, so that names share prefixes. UTF-16 would order the last two the other way.
  private static final List<String> LETTERS = List.of("\0", "a", "b", "é", "\uFFFD", "😀");

  @Provide
  Arbitrary<List<String>> words() {
    return Arbitraries.of(LETTERS)
        .list()
        .ofMinSize(1)
        .ofMaxSize(12)
        .map(letters -> String.join("", letters))
        .list()
        .ofMaxSize(30);
  }

  @Test
  void searchByPrefixLeavesNoFullChunkForTheNextToScan() {
    var names = new NameList();
    int count = 2 * NameText.CHUNK + 10;
    Arena arena = Arena.ofAuto();
    MemorySegment text = arena.allocate(8L * count, Long.BYTES);
    MemorySegment locators = arena.allocate((long) NameText.LOCATOR_BYTES * count, Long.BYTES);
    var table = new NameTable(() -> text, () -> locators, count, arena);
    for (int number = 0; number < count; number++) {
      names.add(number % 7 + "/" + number);
      table.addAll(names);
      names.clear();
    }

    assertThat(table.withPrefixes(List.of("3/")).toArray())
        .isEqualTo(IntStream.range(0, count).filter(number -> number % 7 == 3).toArray());
    assertThat(table.sortChunk()).isFalse();
  }

  /// One list is asked again and again, and the other is new each time.
  @Test
  void searchByPrefixFindsEveryNameWhileAChunkFills() {
    var names = new NameList();
    int count = NameText.CHUNK + 20_000;
    Arena arena = Arena.ofAuto();
    MemorySegment text = arena.allocate(8L * count, Long.BYTES);
    MemorySegment locators = arena.allocate((long) NameText.LOCATOR_BYTES * count, Long.BYTES);
    var table = new NameTable(() -> text, () -> locators, count, arena);
    for (int size = 1; size <= count; size++) {
      names.add((size - 1) % 7 + "/" + size);
      table.addAll(names);
      names.clear();
      if (size % 8_192 == 0 || size % 9_001 == 0) {
        int[] expected = IntStream.range(0, size).filter(number -> number % 7 == 3).toArray();
        assertThat(table.withPrefixes(List.of("3/")).toArray()).isEqualTo(expected);
        assertThat(table.withPrefixes(List.of("3/", "x" + size)).toArray()).isEqualTo(expected);
      }
    }
  }

  @Property(tries = 200, seed = "1")
  void agreesWithAList(@ForAll("words") List<String> added, @ForAll("words") List<String> asked) {
    List<String> names = added.stream().distinct().toList();
    NameTable table = FixedNames.table(added);

    assertThat(IntStream.range(0, table.size()).mapToObj(table::name)).isEqualTo(names);
    List<String> all = Stream.concat(added.stream(), asked.stream()).toList();
    int[] numbers = all.stream().mapToInt(names::indexOf).toArray();
    assertThat(all.stream().mapToInt(table::find).toArray()).isEqualTo(numbers);
    assertThat(table.findAll(Samples.list(all))).isEqualTo(numbers);
    assertThat(table.withPrefixes(asked).toArray()).isEqualTo(matches(names, asked));
    for (int left = 0; left < names.size(); left++) {
      for (int right = 0; right < names.size(); right++) {
        int order =
            Arrays.compareUnsigned(
                names.get(left).getBytes(UTF_8), names.get(right).getBytes(UTF_8));
        assertThat(Integer.signum(table.compare(left, right))).isEqualTo(Integer.signum(order));
      }
    }
  }

  @Test
  void aChunkMatchesWholeOnlyIfOnePrefixBeginsAllItsNames() {
    int chunk = NameText.CHUNK;
    List<String> names =
        IntStream.range(0, 3 * chunk + 10)
            .mapToObj(n -> (n == chunk + 7 ? "a/" : n == 2 * chunk + 7 ? "c/" : "b/") + n)
            .toList();
    NameTable table = FixedNames.table(names);

    for (List<String> prefixes :
        List.of(List.of("b/"), List.of("a/", "b/9"), List.of("b/0", "b/9"), List.of("c/"))) {
      assertThat(table.withPrefixes(prefixes).toArray()).isEqualTo(matches(names, prefixes));
    }
  }

  @Test
  void aSearchEndsWhenItsCheckpointThrows() {
    NameTable table = FixedNames.table(Samples.names(0, 3 * NameText.CHUNK));
    var checks = new AtomicInteger();
    Names checked =
        table.checkedBy(
            () -> {
              if (checks.incrementAndGet() > 1) {
                throw new CancellationException();
              }
            });
    assertThatThrownBy(() -> checked.withPrefixes(List.of("")))
        .isInstanceOf(CancellationException.class);
    assertThatThrownBy(() -> checked.unmatchedPrefixes(List.of("x"), _ -> true))
        .isInstanceOf(CancellationException.class);
    assertThat(table.withPrefixes(List.of("")).getCardinality()).isEqualTo(table.size());
  }

  @Test
  void veryManyPrefixesFindExactlyTheirNames() {
    int count = 2 * NameText.CHUNK + 100;
    NameTable table =
        FixedNames.table(IntStream.range(0, count).mapToObj(n -> Samples.name(n) + ".x").toList());
    int[] asked = new Random(3).ints(100_000, 0, 2 * count).distinct().sorted().toArray();
    List<String> prefixes = Arrays.stream(asked).mapToObj(n -> Samples.name(n) + ".").toList();
    int[] found = Arrays.stream(asked).filter(n -> n < count).toArray();
    assertThat(table.withPrefixes(prefixes).toArray()).isEqualTo(found);
    assertThat(table.unmatchedPrefixes(prefixes, _ -> true))
        .isEqualTo(prefixes.subList(found.length, prefixes.size()));
  }

  @Test
  void sortedChunksFindWhatAScanFinds() {
    var random = new Random(2);
    List<String> names =
        Stream.generate(() -> word(random, 1 + random.nextInt(14)))
            .distinct()
            .limit(2 * NameText.CHUNK + 1000)
            .toList();
    NameTable table = FixedNames.table(names);

    for (int count : new int[] {1, 1, 1, 1, 2, 5, 40, 200}) {
      int shortest = count < 10 ? 1 : 4;
      List<String> prefixes =
          Stream.generate(() -> word(random, shortest + random.nextInt(4))).limit(count).toList();
      assertThat(table.withPrefixes(prefixes).toArray()).isEqualTo(matches(names, prefixes));
    }
    assertThat(table.withPrefixes(List.of("")).getCardinality()).isEqualTo(names.size());
  }

  @Test
  void aChunkOfTheLongestNamesIsAddressable() {
    List<String> names =
        IntStream.range(0, NameText.CHUNK + 2).mapToObj("%0256d"::formatted).toList();
    NameTable table = FixedNames.table(names);

    for (int number = NameText.CHUNK - 2; number < names.size(); number++) {
      assertThat(table.name(number)).isEqualTo(names.get(number));
      assertThat(table.withPrefixes(List.of(names.get(number))).toArray()).containsExactly(number);
    }
    assertThat(table.find(names.getFirst() + "0")).isEqualTo(-1);
    assertThat(table.find("")).isEqualTo(-1);
  }

  @Test
  void aNumberBeyondTheTableHasNoName() {
    assertThatThrownBy(() -> FixedNames.table(List.of("a", "a")).name(1))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  static int[] matches(List<String> names, List<String> prefixes) {
    return IntStream.range(0, names.size())
        .filter(number -> prefixes.stream().anyMatch(names.get(number)::startsWith))
        .toArray();
  }

  private static String word(Random random, int length) {
    return String.join("", random.ints(length, 0, LETTERS.size()).mapToObj(LETTERS::get).toList());
  }
}
