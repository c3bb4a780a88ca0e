package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.store.LookUps.SHARES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.change.PairBatch;
import reach.sketch.Sharding;
import reach.store.LookUps;
import reach.store.PairModel;
import reach.store.Scenario;
import reach.store.Store;
import reach.store.run.OutgrownCache;

class SliceLookUpsTest {
  private static final Limits LIMITS = new Limits(4_000, 20_000, 1_000, 1 << 14, 64);
  private static final byte[] SCATTERED = Stores.randomPairs(1, 1_000, 100_000, 100_000, false);

  private final OutgrownCache outgrown = new OutgrownCache();

  @TempDir Path temp;

  @AfterEach
  void fitTheCacheAgain() {
    outgrown.close();
  }

  /// The sender has other limits, and forgets households where the others do not. So its runs, its
  /// parts and its households' numbers all differ from theirs.
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aStoreThatIsGivenBitsWritesTheSameBytesAsOneThatLooksForItself(int seed) throws IOException {
    var scenario = new Scenario(seed, 2_000, 60);
    PairModel model =
        switch (seed % 3) {
          case 0 -> scenario.changingModel(60, 1_500);
          case 1 -> scenario.churningModel(60, 1_500);
          default -> scenario.correctedModel(12, 1_800);
        };
    var taken = new ArrayList<Long>();
    try (Store alone = Stores.open(temp.resolve("alone"), LIMITS, seed);
        Store told = Stores.open(temp.resolve("told"), LIMITS, seed);
        Store sender = Stores.open(temp.resolve("sender"), new Limits(6_000, 900, 0, 1, 4), 9)) {
      for (long snapshot = 1; snapshot <= model.snapshots(); snapshot++) {
        List<byte[]> slice = List.of(model.sliceOf(snapshot));
        var sent = new TreeMap<Long, BitSet>();
        sender.apply(
            snapshot, 0, slice, (_, all) -> sent.computeIfAbsent(all.digest(), _ -> search(all)));
        Stores.settle(sender, snapshot);
        told.apply(
            snapshot,
            0,
            slice,
            (number, all) -> {
              taken.add(number);
              assertThat(sent).containsOnlyKeys(all.digest());
              return sent.get(all.digest());
            });
        alone.apply(slice);
        if (snapshot % 4 == 0) {
          Stores.settle(alone, 0);
          Stores.settle(told, 0);
          assertThat(filesOf("told")).isNotEmpty().isEqualTo(filesOf("alone"));
        }
      }
      told.verify();
      model.check(told, model.snapshots(), scenario.review());
      model.check(sender, model.snapshots(), scenario.review());
    }
    assertThat(taken).isNotEmpty();
  }

  @Test
  void aStoreThatIsGivenBitsSearchesNothing() throws IOException {
    try (Store store = open("store")) {
      store.apply(List.of(SCATTERED));
      // A search would find them all, and remove them.
      byte[] removals = Stores.randomPairs(1, 1_000, 100_000, 100_000, true);
      store.apply(2, 0, List.of(removals), (_, _) -> new BitSet());
      try (var reader = store.read(2)) {
        assertThat(reader.population()).isGreaterThan(900);
      }
    }
  }

  @Test
  void aSourceThatFailsLeavesTheStoreAbleToApplyTheSnapshot() throws IOException {
    try (Store store = open("store")) {
      LookUps.Source failing =
          (_, _) -> {
            throw new IllegalStateException("no layout");
          };
      assertThatThrownBy(() -> store.apply(1, 0, List.of(SCATTERED), failing))
          .hasMessage("no layout");
      store.apply(1, 0, List.of(SCATTERED), (_, all) -> search(all));
      assertThat(store.applied()).isEqualTo(1);
      store.verify();
    }
  }

  @Test
  void aWitnessFindsThePairsThatTheBitsStandFor() throws IOException {
    try (Store store = open("store")) {
      store.apply(List.of(Stores.randomPairs(1, 1_000, 300, 8, false)));
      var found = new ArrayList<Map.Entry<LookUps.Pair, Boolean>>();
      store.apply(
          2,
          0,
          List.of(Stores.randomPairs(2, 600, 400, 9, true)),
          (_, all) -> {
            BitSet present = search(all);
            places(all).forEach(at -> found.add(Map.entry(all.pairAt(at), present.get(at))));
            return present;
          });
      assertThat(found).extracting(Map.Entry::getValue).contains(true, false);
      assertThat(found).allMatch(each -> store.holds(1, each.getKey()) == each.getValue());
    }
  }

  @Test
  void eachSegmentIsInOneShareAndTheSharesAreEven() throws IOException {
    LookUps all = lookUpsAfter("store", 0, new byte[0], SCATTERED).getFirst();
    Set<Integer> earlier = new HashSet<>();
    for (int share = 0; share < SHARES; share++) {
      List<Integer> segments =
          IntStream.range(all.startOf(share), all.startOf(share + 1))
              .mapToObj(place -> all.pairAt(place).segment())
              .toList();
      assertThat(segments).hasSizeBetween(280, 390).noneMatch(earlier::contains);
      earlier.addAll(segments);
    }
  }

  @Test
  void theDigestTellsErasCountsAndSlicesApart() throws IOException {
    byte[] few = Stores.randomPairs(2, 10, 100, 100, false);
    byte[] other = Stores.randomPairs(3, 1_000, 100_000, 100_000, false);
    long digest = lookUpsAfter("first", 1, few, SCATTERED).getFirst().digest();
    assertThat(lookUpsAfter("same", 1, few, SCATTERED).getFirst().digest()).isEqualTo(digest);
    assertThat(
            Stream.of(
                    lookUpsAfter("era", 2, few, SCATTERED),
                    lookUpsAfter("counts", 1, new byte[0], SCATTERED),
                    lookUpsAfter("slice", 1, few, other))
                .map(each -> each.getFirst().digest()))
        .doesNotContain(digest);
  }

  @Test
  void lookUpsThatCostLessThanTheCallsAreNotShared() throws IOException {
    var bySegment = new PairBatch();
    var byHousehold = new PairBatch();
    for (int i = 0; i < 1_000; i++) {
      bySegment.add(Stores.household(i), i / 100);
      byHousehold.add(Stores.household(i / 100), i);
    }
    var one = new Sharding(1, 1);
    byte[] small = Stores.randomPairs(1, SliceLookUps.FEWEST_CHANGES - 1, 100_000, 100_000, false);
    assertThat(lookUpsAfter("segment", 0, small, bySegment.slices(one)[0])).isEmpty();
    assertThat(lookUpsAfter("household", 0, small, byHousehold.slices(one)[0])).isEmpty();
    outgrown.close();
    try {
      assertThat(lookUpsAfter("memory", 0, small, SCATTERED)).isEmpty();
    } finally {
      var _ = new OutgrownCache();
    }
  }

  private Store open(String name) throws IOException {
    return Stores.open(temp.resolve(name), LIMITS, 1);
  }

  /// Those that a new store asks its source for, as it applies two slices.
  private List<LookUps> lookUpsAfter(String name, long era, byte[] first, byte[] second)
      throws IOException {
    var asked = new ArrayList<LookUps>();
    try (Store store = open(name)) {
      store.apply(
          1,
          era,
          List.of(first, second),
          (_, all) -> {
            asked.add(all);
            return search(all);
          });
    }
    return asked;
  }

  private static IntStream places(LookUps all) {
    return IntStream.range(0, all.startOf(SHARES));
  }

  private static BitSet search(LookUps all) {
    var present = new BitSet();
    all.search(places(all).filter(place -> place % 3 == 0).toArray(), present);
    all.search(places(all).filter(place -> place % 3 != 0).toArray(), present);
    return present;
  }

  /// Each file's name and bytes.
  private Map<String, ByteBuffer> filesOf(String store) throws IOException {
    var contents = new TreeMap<String, ByteBuffer>();
    try (Stream<Path> files = Files.list(temp.resolve(store))) {
      for (Path file : files.toList()) {
        contents.put(file.getFileName().toString(), ByteBuffer.wrap(Files.readAllBytes(file)));
      }
    }
    return contents;
  }
}
