package reach.store.engine.mend;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.Donors;
import reach.store.HouseholdNumbers;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Index;
import reach.store.file.FramePatcher;
import reach.store.file.StoreFile;
import reach.store.log.LogFormat;
import reach.store.table.TablesFormat;
import reach.store.table.TablesFormat.Bucket;
import reach.store.table.TablesFormat.Glimpse;

/// The households of some buckets, as far as one copy's tables and logs still show them. What comes
/// from a damaged frame is a guess.
final class LeftTables {
  /// Each takes about 1 kB of heap in a copy that compares three.
  private static final long HOUSEHOLDS_AT_ONCE = 30_000;

  /// A bucket of the saved tables.
  ///
  /// @param at where it begins in its frame, if that is damaged
  record Part(Bucket bucket, boolean sound, FramePatcher.Found frame, int at) {
    boolean readsAs(byte[] bytes) {
      int end = Math.min(frame.content().length, at + bytes.length);
      return sound || Arrays.equals(frame.content(), at, end, bytes, 0, bytes.length);
    }
  }

  private final Donors.Buckets wanted;
  private final Map<Integer, Part> parts = new HashMap<>();
  private final Set<Household> sound = new HashSet<>();
  private final Numbering numbering = new Numbering();
  private final Set<Integer> guessedBuckets = new HashSet<>();

  LeftTables(Index index, Donors.Buckets wanted) throws IOException {
    this.wanted = wanted;
    Index.SavedTables saved = index.tables();
    if (saved != null) {
      forEachFrame(saved.file(), saved.bytes(), this::read);
    }
    parts.values().forEach(part -> numbering.putAll(part.bucket));
    for (Generation generation : index.generations()) {
      boolean later = generation.number() > index.tablesGeneration();
      forEachFrame(
          generation.log().file(),
          generation.logBytes(),
          frame -> {
            if (frame.isSound()) {
              wantedOf(LogFormat.outlineOf(frame.content()).numbered()).stream()
                  .forEach(each -> replay(each, later, saved != null));
            }
          });
    }
  }

  /// The logs may have far more households than the tables, or far fewer may have a pair.
  static int bucketsAtOnce(Index index) {
    long bytes =
        index.tablesBytes() + index.afterTables().stream().mapToLong(Generation::logBytes).sum();
    long mostHouseholds = 1 + bytes / (Long.BYTES + Integer.BYTES);
    return Math.clamp(
        HouseholdNumbers.BUCKETS * HOUSEHOLDS_AT_ONCE / mostHouseholds,
        1,
        HouseholdNumbers.BUCKETS);
  }

  /// A file that is gone has none.
  static void forEachFrame(StoreFile file, long bytes, Consumer<FramePatcher.Found> visitor)
      throws IOException {
    try (var frames = FramePatcher.open(file, bytes)) {
      frames.all().forEachOrdered(visitor);
    } catch (NoSuchFileException _) {
      // Other copies may have what it had.
    }
  }

  private Households wantedOf(Households all) {
    var places = new IntArrayList();
    for (int at = 0; at < all.size(); at++) {
      if (wanted.has(HouseholdNumbers.bucketAt(all.positions()[at]))) {
        places.add(at);
      }
    }
    return all.select(places.toIntArray());
  }

  private void read(FramePatcher.Found frame) {
    if (frame.isSound()) {
      for (Bucket bucket : TablesFormat.listingOf(frame.content()).buckets()) {
        if (wanted.has(bucket.number())) {
          parts.put(bucket.number(), new Part(bucket, true, frame, 0));
          guessedBuckets.remove(bucket.number());
          bucket.households().stream().forEach(sound::add);
        }
      }
      return;
    }
    for (Glimpse seen : TablesFormat.glimpses(frame.content())) {
      int number = seen.bucket().number();
      if (wanted.has(number) && !parts.containsKey(number)) {
        parts.put(number, new Part(seen.bucket(), false, frame, seen.at()));
        guessedBuckets.add(number);
      }
    }
  }

  /// An earlier log stands in only for a lost bucket, since it lists forgotten households too.
  private void replay(Household household, boolean afterTables, boolean hasTables) {
    int bucket = Numbering.bucketOf(household);
    sound.add(household);
    if (hasTables && !parts.containsKey(bucket)) {
      guessedBuckets.add(bucket);
    }
    if (afterTables || !parts.containsKey(bucket)) {
      numbering.add(household);
    }
  }

  Optional<Part> part(int bucket) {
    return Optional.ofNullable(parts.get(bucket));
  }

  Numbering numbering() {
    return numbering;
  }

  /// One copy's part of [Donors#rosters].
  Donors.Roster roster(LeftErasures erasures) {
    List<Household> listed = new ArrayList<>(numbering.households());
    listed.removeIf(each -> !sound.contains(each) && !isPlausible(each));
    List<Donors.Erasure> erased = new ArrayList<>();
    for (int place = 0; place < erasures.count(); place++) {
      int number = erasures.numberAt(place);
      Optional<Household> household = numbering.householdOf(number);
      if (household.isPresent()) {
        boolean certain =
            erasures.isCertain(place) && !guessedBuckets.contains(HouseholdNumbers.bucket(number));
        erased.add(new Donors.Erasure(place, household.get(), certain));
      }
    }
    return new Donors.Roster(
        Households.of(listed),
        listed.stream().mapToInt(each -> numbering.numberOf(each).orElseThrow()).toArray(),
        listed.stream().map(sound::contains).toList(),
        erased);
  }

  /// Copies whose sectors were filled alike must not confirm each other.
  private boolean isPlausible(Household household) {
    int bucket = HouseholdNumbers.bucket(numbering.numberOf(household).orElseThrow());
    return Numbering.bucketOf(household) == bucket
        && !isFill((int) household.position())
        && !isFill(household.placement());
  }

  static boolean isFill(int word) {
    return word == Integer.rotateLeft(word, Byte.SIZE);
  }
}
