package reach.store.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.change.Change;
import reach.change.Detail;
import reach.change.DetailColumn;
import reach.change.Resharding;
import reach.change.SliceFormat;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Sharding;
import reach.store.Export;
import reach.store.HouseholdNumbers;
import reach.store.MemoryStore.Pair;
import reach.store.SnapshotReader;
import reach.store.days.DaySink;
import reach.store.details.DetailReader;
import reach.store.engine.state.Limits;

/// Groups that are built from other groups' exports, and then fed slices that are cut again.
class ExportTest {
  private static final int SHARDS = 30;
  private static final int SEGMENTS = 12;
  private static final Limits SMALL = new Limits(200, 1000, 100, 300, 6);

  /// The history's snapshots are numbered from here on.
  private static final long SKIP = 1L << 32;

  /// All that some stores hold together.
  private record Contents(
      Map<Pair, Integer> days, Set<Household> erased, Map<Integer, String> names, long checksum) {}

  @TempDir Path dir;
  private final List<LsmStore> opened = new ArrayList<>();

  @AfterEach
  void closeStores() {
    opened.forEach(LsmStore::close);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 4, 7", "2, 4, 1, 40", "3, 3, 5, 1000", "4, 6, 4, 25", "5, 2, 30, 100000"})
  void aBuiltSetHoldsWhatTheOldOneDoesFromItsBaseOn(long seed, int from, int to, int records)
      throws IOException {
    var history = DatedHistory.withReverts(seed, 150, SEGMENTS, 120, 24);
    var before = new Sharding(SHARDS, from);
    var after = new Sharding(SHARDS, to);
    int base = history.snapshots() * 2 / 3;
    List<LsmStore> old = new ArrayList<>();
    for (int group = 0; group < from; group++) {
      old.add(open("old" + group));
      for (int snapshot = 1; snapshot <= history.snapshots(); snapshot++) {
        byte[] slice = slice(history, snapshot, before, before, group, _ -> true);
        old.getLast().apply(SKIP + snapshot, 3, List.of(slice));
      }
      Stores.settle(old.getLast(), SKIP + base);
    }

    List<LsmStore> built = new ArrayList<>();
    for (int group = 0; group < to; group++) {
      LsmStore filling = open("new" + group);
      for (LsmStore source : old) {
        fill(filling, source, new Export(SKIP + base, after, group, records, null));
      }
      for (int snapshot = 1; snapshot <= base; snapshot++) {
        filling.apply(
            List.of(slice(history, snapshot, before, after, group, isOpenAt(history, base))));
      }
      filling.beginAt(SKIP + base, 3);
      filling.flush();
      filling.close();
      built.add(open("new" + group));
      assertThat(built.getLast().era()).isEqualTo(3);
      for (int snapshot = base + 1; snapshot <= history.snapshots(); snapshot++) {
        built.getLast().apply(List.of(slice(history, snapshot, before, after, group, _ -> true)));
      }
      Stores.settle(built.getLast(), 0);
      built.getLast().verify();
    }

    assertThat(contents(old, SKIP + base).days()).isNotEmpty();
    for (long snapshot = SKIP + base; snapshot <= SKIP + history.snapshots(); snapshot++) {
      assertThat(contents(built, snapshot)).isEqualTo(contents(old, snapshot));
    }
    assertThat(contents(built, SKIP + base).checksum())
        .isNotEqualTo(contents(built, SKIP + history.snapshots()).checksum());
    assertThatThrownBy(() -> built.getFirst().read(SKIP + base - 1))
        .hasMessageContaining("no longer kept");
    for (LsmStore store : built) {
      Stores.settle(store, store.applied());
      assertThat(store.cleanThrough()).isGreaterThanOrEqualTo(SKIP + base);
    }
  }

  private LsmStore open(String name) throws IOException {
    opened.add(Stores.open(Files.createDirectories(dir.resolve(name)), SMALL, opened.size()));
    return opened.getLast();
  }

  private static void fill(LsmStore filling, LsmStore source, Export asked) throws IOException {
    var cursor = Export.Cursor.startOf(Export.Stage.ERASURES);
    while (cursor.stage() != Export.Stage.DONE) {
      Export.Page page = source.export(asked.from(cursor));
      filling.apply(List.of(page.slice()));
      if (filling.wantsFlush()) {
        Stores.settle(filling, filling.applied());
      }
      cursor = page.next();
    }
  }

  private static Predicate<Change> isOpenAt(DatedHistory history, int base) {
    Set<Long> ended = new HashSet<>(Set.of(Change.Pairs.LIVE));
    for (int snapshot = 1; snapshot <= base; snapshot++) {
      for (Change change : history.changesOf(snapshot)) {
        if (change instanceof Change.Commit commit) {
          ended.add(commit.load());
        } else if (change instanceof Change.Abandon(long load)) {
          ended.add(load);
        }
      }
    }
    return change ->
        (change instanceof Change.Pairs pairs && !ended.contains(pairs.load()))
            || (change instanceof Change.Declare declare && !ended.contains(declare.load()));
  }

  /// A snapshot as it is written for one sharding, and read by a group of another.
  private static byte[] slice(
      DatedHistory history,
      int snapshot,
      Sharding written,
      Sharding read,
      int group,
      Predicate<Change> kept) {
    List<Change> shared = new ArrayList<>();
    List<Change> own = new ArrayList<>();
    for (Change change : history.changesOf(snapshot)) {
      switch (change) {
        case Change.Pairs(long load, var households, int[] starts, int[] entries, int day) ->
            own.add(new Change.Pairs(load, spread(households), starts, entries, day));
        case Change.Erase(var households) -> own.add(new Change.Erase(spread(households)));
        default -> shared.add(change);
      }
    }
    var name = new DetailColumn.Builder(Detail.NAME);
    name.add(snapshot * 7 % 41, (snapshot % 5 == 0 ? "" : "name " + snapshot).getBytes(UTF_8));
    own.add(new Change.Describe(name.build()));
    byte[][] whole = {SliceFormat.write(own.stream().filter(kept).toArray(Change[]::new))};
    return SliceFormat.join(
        List.of(
            SliceFormat.write(shared.stream().filter(kept).toArray(Change[]::new)),
            Resharding.of(Resharding.of(whole, written), read)[group]));
  }

  private static Households spread(Households households) {
    return new Households(
        households.positions(),
        IntStream.of(households.placements()).map(each -> (each * 0x9E3779B9) >>> 1).toArray());
  }

  /// It also checks that each household and name is in its own group.
  private static Contents contents(List<LsmStore> stores, long snapshot) throws IOException {
    var sharding = new Sharding(SHARDS, stores.size());
    Map<Pair, Integer> days = new HashMap<>();
    Set<Household> erased = new HashSet<>();
    Map<Integer, String> names = new HashMap<>();
    long checksum = 0;
    for (int group = 0; group < stores.size(); group++) {
      int own = group;
      LsmStore store = stores.get(group);
      try (SnapshotReader reader = store.read(snapshot);
          DetailReader details = store.details(snapshot)) {
        store.readDays(
            snapshot,
            IntStream.range(0, SEGMENTS).toArray(),
            0,
            HouseholdNumbers.BUCKETS,
            DaySink.recovering(
                (segment, number, day) -> {
                  var household = new Household(reader.position(number), reader.placement(number));
                  assertThat(sharding.groupOf(household.placement())).isEqualTo(own);
                  days.put(new Pair(household, segment), day);
                }));
        details.forEach(
            Detail.NAME,
            (segment, bytes, offset, length) -> {
              assertThat(segment % stores.size()).isEqualTo(own);
              names.put(segment, new String(bytes, offset, length, UTF_8));
            });
      }
      store.erased(snapshot).stream().forEach(erased::add);
      checksum += store.checksum(snapshot);
    }
    return new Contents(days, erased, names, checksum);
  }
}
