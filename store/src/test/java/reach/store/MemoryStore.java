package reach.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.Days;
import reach.change.SliceFormat;
import reach.question.Request;
import reach.question.Step;
import reach.question.Tally;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.query.Answers;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The plainest [Store]: sets of pairs, and each snapshot's difference from the one before. Its one
/// file is the slices that it was given.
public final class MemoryStore implements Store {
  public record Pair(Household household, int segment) {}

  private record Load(Set<Integer> declared, Set<DatedPair> pairs) {}

  private record DatedPair(Pair pair, int day) {}

  private final List<byte[]> slices = new ArrayList<>();
  private final Set<Pair> live = new HashSet<>();
  private final Map<Pair, Integer> days = new HashMap<>();
  private final Map<Household, Long> erasedAt = new HashMap<>();
  private final Map<Long, Load> loads = new HashMap<>();

  /// For each snapshot from the first, its changed pairs, and whether each was added.
  private final List<Map<Pair, Boolean>> changes = new ArrayList<>();

  private final Map<Long, Map<Household, Set<Integer>>> rowsBySnapshot = new HashMap<>();
  private final Map<Household, Integer> numbers = new HashMap<>();
  private final int[] numbersIn = new int[HouseholdNumbers.BUCKETS];
  private final Path file;
  private final Answers answers;
  private @Nullable MemoryReader lastRead;
  private long appliedAtLastRead;
  private long flushed;
  private long horizon;
  private long cleanLimit = Long.MAX_VALUE;

  /// A store that must not be flushed.
  public MemoryStore() {
    this(Path.of("unused"), "test/0");
  }

  private MemoryStore(Path file, String identity) {
    this.file = file;
    answers = new Answers(this, identity);
  }

  static MemoryStore open(Path dir, String identity) throws IOException {
    MemoryStore store = new MemoryStore(Files.createDirectories(dir).resolve("slices"), identity);
    if (Files.exists(store.file)) {
      for (WireReader in = new WireReader(Files.readAllBytes(store.file)); in.hasMore(); ) {
        store.apply(List.of(in.readBytes()));
      }
    }
    store.flushed = store.applied();
    return store;
  }

  @Override
  public synchronized void apply(List<byte[]> next) {
    for (byte[] slice : next) {
      slices.add(slice);
      changes.add(new HashMap<>());
      SliceFormat.read(slice).forEach(this::apply);
    }
  }

  private void apply(Change change) {
    switch (change) {
      case Change.Pairs pairs -> applyPairs(pairs);
      case Change.Erase(Households households) -> {
        households.stream().forEach(household -> erasedAt.putIfAbsent(household, applied()));
        List.copyOf(live).forEach(pair -> set(pair, true));
        cleanLimit = Math.min(cleanLimit, applied() - 1);
      }
      case Change.Declare(long load, int[] segments) ->
          IntStream.of(segments).forEach(load(load).declared::add);
      case Change.Redate(int day, RoaringBitmap segments) ->
          liveIn(segments).forEach(pair -> days.put(pair, day));
      case Change.Expire(int today, int lifetime, RoaringBitmap segments, _, Arc arc) -> {
        for (Pair pair : liveIn(segments)) {
          if (arc.holds(pair.household.position())) {
            date(pair, dayOf(pair) == Days.NONE ? today : Days.NONE);
            set(pair, dayOf(pair) + lifetime > today);
          }
        }
      }
      case Change.Commit(long load, int day, RoaringBitmap expiring) -> {
        Map<Pair, Integer> before = new HashMap<>(days);
        replace(load(load));
        before.forEach(this::date);
        load(load).pairs.stream()
            .filter(each -> expiring.contains(each.pair.segment))
            .forEach(each -> date(each.pair, each.day == Days.NONE ? day : each.day));
        loads.remove(load);
      }
      case Change.Abandon(long load) -> loads.remove(load);
      case Change.Describe _ -> throw new UnsupportedOperationException("it keeps only pairs");
      case Change.Delete delete ->
          replace(new Load(Set.copyOf(IntStream.of(delete.segments()).boxed().toList()), Set.of()));
    }
  }

  private void applyPairs(Change.Pairs pairs) {
    for (int i = 0; i < pairs.households().size(); i++) {
      for (int entry = pairs.starts()[i]; entry < pairs.starts()[i + 1]; entry++) {
        Pair pair = new Pair(at(pairs.households(), i), pairs.segment(entry));
        if (pairs.load() == Change.Pairs.LIVE) {
          set(pair, !pairs.removes(entry));
          date(pair, pairs.day());
        } else {
          load(pairs.load()).pairs.add(new DatedPair(pair, pairs.day()));
        }
      }
    }
  }

  private void date(Pair pair, int day) {
    if (day != Days.NONE && live.contains(pair)) {
      days.merge(pair, day, Math::max);
    }
  }

  private int dayOf(Pair pair) {
    return days.getOrDefault(pair, Days.NONE);
  }

  private List<Pair> liveIn(RoaringBitmap segments) {
    return live.stream().filter(pair -> segments.contains(pair.segment)).toList();
  }

  /// Each pair of the newest snapshot, with its day.
  public synchronized Map<Pair, Integer> days() {
    return live.stream().collect(Collectors.toMap(pair -> pair, this::dayOf));
  }

  private Load load(long id) {
    return loads.computeIfAbsent(id, _ -> new Load(new HashSet<>(), new HashSet<>()));
  }

  private void replace(Load load) {
    List.copyOf(live).forEach(pair -> set(pair, !load.declared.contains(pair.segment)));
    load.pairs.forEach(each -> set(each.pair, true));
  }

  /// Adds or removes a pair. One of an erased household is always removed.
  private void set(Pair pair, boolean wanted) {
    boolean present = wanted && !erasedAt.containsKey(pair.household);
    if (present ? live.add(pair) : live.remove(pair)) {
      days.remove(pair);
      // A second change in one snapshot undoes the first.
      changes.getLast().merge(pair, present, (_, _) -> null);
      int bucket = HouseholdNumbers.bucketAt(pair.household.position());
      numbers.computeIfAbsent(
          pair.household, _ -> HouseholdNumbers.of(bucket, numbersIn[bucket]++));
    }
  }

  static Household at(Households households, int place) {
    return new Household(households.positions()[place], households.placements()[place]);
  }

  /// Each household that has a pair at a snapshot, with its segments.
  public synchronized Map<Household, Set<Integer>> rowsAt(long snapshot) {
    return rowsBySnapshot.computeIfAbsent(snapshot, this::replay);
  }

  private Map<Household, Set<Integer>> replay(long snapshot) {
    Map<Household, Set<Integer>> rows = new HashMap<>();
    for (Map<Pair, Boolean> step : changes.subList(0, (int) snapshot)) {
      step.forEach(
          (pair, added) -> {
            Set<Integer> row = rows.computeIfAbsent(pair.household, _ -> new HashSet<>());
            var _ = added ? row.add(pair.segment) : row.remove(pair.segment);
          });
    }
    rows.values().removeIf(Set::isEmpty);
    return rows;
  }

  /// Lists every segment that had a changed pair between the snapshots.
  synchronized Tally sums(long after, long through) {
    requireKept(after == 0 ? through : after);
    Map<Integer, Integer> sums = new TreeMap<>();
    for (Map<Pair, Boolean> step : changes.subList((int) after, (int) through)) {
      step.forEach((pair, added) -> sums.merge(pair.segment, added ? 1 : -1, Integer::sum));
    }
    Tally.Builder tally = new Tally.Builder();
    sums.forEach(tally::addEvenIfZero);
    return tally.build((long) rowsAt(through).size() - rowsAt(after).size());
  }

  @Override
  public synchronized SnapshotReader read(long snapshot) {
    requireKept(snapshot);
    if (snapshot > applied()) {
      throw new Refusal(Reason.UNAVAILABLE, "snapshot " + snapshot + " is not here yet");
    }
    // A plan reads one snapshot in every round, and a copy takes long to make.
    if (lastRead == null || lastRead.snapshot() != snapshot || appliedAtLastRead != applied()) {
      lastRead = new MemoryReader(this, snapshot, new HashMap<>(numbers), numbersIn.clone());
      appliedAtLastRead = applied();
    }
    return new MemoryReader(lastRead);
  }

  @Override
  public synchronized List<Step> steps(long after, int maxBytes) {
    requireKept(after);
    List<Step> steps = new ArrayList<>();
    long bytes = 0;
    for (long at = after; at < applied() && bytes <= maxBytes; at++) {
      steps.add(step(at + 1));
      bytes += steps.getLast().bytes();
    }
    return steps;
  }

  synchronized Step step(long snapshot) {
    return new Step(snapshot, sums(snapshot - 1, snapshot));
  }

  private void requireKept(long snapshot) {
    if (snapshot < horizon) {
      throw new Refusal(Reason.SNAPSHOT_EXPIRED, "snapshot " + snapshot + " has expired");
    }
  }

  @Override
  public synchronized long applied() {
    return slices.size();
  }

  @Override
  public synchronized long flushed() {
    return flushed;
  }

  @Override
  public boolean congested() {
    return false;
  }

  @Override
  public boolean wantsFlush() {
    return false;
  }

  @Override
  public synchronized void flush() throws IOException {
    WireWriter out = new WireWriter();
    slices.forEach(out::writeBytes);
    Files.write(file, out.toBytes());
    flushed = applied();
  }

  @Override
  public synchronized boolean compact(long oldest) {
    horizon = Math.max(horizon, oldest);
    return false;
  }

  @Override
  public Scrub scrub() {
    return () -> Scrub.Stage.DONE;
  }

  /// Its file lasts only until the next flush.
  @Override
  public synchronized Checkpoint checkpoint() {
    record Flushed(long snapshot, List<Path> files) implements Checkpoint {
      @Override
      public void close() {}
    }
    return new Flushed(flushed, Files.exists(file) ? List.of(file) : List.of());
  }

  @Override
  public long snapshotOf(byte[] request) {
    return Request.snapshotOf(request);
  }

  @Override
  public byte[] answer(byte[] request) {
    return answers.answer(request);
  }

  @Override
  public Households erased(long snapshot) {
    return erased(snapshot, _ -> true);
  }

  @Override
  public synchronized Households erased(long snapshot, Predicate<Household> wanted) {
    return Households.of(
        erasedAt.keySet().stream()
            .filter(each -> erasedAt.get(each) <= snapshot)
            .filter(wanted)
            .toList());
  }

  /// It never purges.
  @Override
  public synchronized long cleanThrough() {
    return Math.min(flushed, cleanLimit);
  }

  @Override
  public long diskBytes() {
    return file.toFile().length();
  }

  @Override
  public void close() {}
}
