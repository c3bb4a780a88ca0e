package reach.store.engine.mend;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.base.Refusal;
import reach.sketch.Households;
import reach.store.Donors;
import reach.store.engine.state.Flushed;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Index;
import reach.store.file.Disk;
import reach.store.file.FramePatcher;
import reach.store.file.Frames;
import reach.store.file.Splices;
import reach.store.file.StoreFile;
import reach.store.log.LogEntry;
import reach.store.log.LogFormat;
import reach.store.log.Outline;
import reach.store.record.Longs;
import reach.store.record.RadixSort;
import reach.store.record.RecordSource;
import reach.store.run.DayScan;
import reach.store.run.Run;
import reach.store.tree.TreeName;

/// Writes the log of a generation with one frame again, as each
/// [part][reach.store.engine.apply.Draft] of a snapshot has. No other copy need have that frame.
/// Its changes and days come from the generation's runs, and the rest of its [Outline] from the
/// damaged frame itself, from another copy's outline of the snapshot, or from [both][Splices].
/// Nothing is written unless the frame then has its length and its [digest][Generation#digest].
final class PartLogs {
  private static final int HOUSEHOLD_BYTES = Long.BYTES + Integer.BYTES;

  /// A run may take this much for its pages and footer, however few records it has.
  private static final int RUN_SLACK_BYTES = 1 << 14;

  private final Generation generation;
  private final Folder folder;

  /// What may follow the households: the changes, or nothing if there are none.
  private final List<List<byte[]>> beginnings;

  /// The frame's content as it is, if it can be read.
  private final Optional<byte[]> damaged;

  /// The sound runs of its snapshot's days, the likeliest to be its own first.
  private final List<Run> days;

  private PartLogs(Flushed part, Folder folder, byte[] changed, List<Run> days) {
    this.days = days;
    this.folder = folder;
    generation = part.generation();
    damaged = contentOf(generation);
    beginnings =
        part.records() > 0 ? List.of(List.of(changed)) : List.of(List.of(), List.of(changed));
  }

  /// Leaves the log as it is, if that cannot be done.
  static void rewrite(
      Flushed part, Index index, Predicate<Run> isDamaged, Folder folder, Donors donors)
      throws IOException {
    boolean byList = part.lists().stream().noneMatch(isDamaged);
    if (part.first() != part.last()
        || part.generation().digest() == 0
        || (!byList && part.rows().stream().anyMatch(isDamaged))) {
      return;
    }
    List<Run> days = daysOf(part, index).filter(isDamaged.negate()).toList();
    new PartLogs(part, folder, changedIn(part, byList), days).rewrite(index, donors);
  }

  private void rewrite(Index index, Donors donors) throws IOException {
    Outline own = damaged.map(PartLogs::outlineOf).orElse(Outline.EMPTY);
    List<Outline> outlines = new ArrayList<>(List.of(Outline.EMPTY, own));
    if (writeFrom(outlines, List.of())) {
      return;
    }
    long snapshot = generation.last();
    Outline known = outline(logsOf(index, just(snapshot)), snapshot, false);
    // A damaged household of another part would pass for one of this.
    for (boolean damagedToo : new boolean[] {false, true}) {
      for (byte[] theirs : donors.outlines(snapshot, damagedToo)) {
        outlines.add(without(LogFormat.outlineOf(theirs), known).withoutDays());
      }
    }
    outlines.set(1, own.withoutDays());
    if (writeFrom(outlines, List.of()) || writeFrom(outlines, own.days().toList())) {
      return;
    }
    for (Run run : days) {
      run.map();
      var entry = new LogEntry.Dated(new DayScan(run).take(Integer.MAX_VALUE));
      if (writeFrom(outlines, List.of(new LogFormat().write(entry)))) {
        return;
      }
    }
  }

  /// Parts that changed no day have no run. One that 0.7.0 merged from several is of no use, and
  /// may not fit the heap.
  private static Stream<Run> daysOf(Flushed part, Index index) {
    List<Run> runs = index.tree(TreeName.recentDays(part.last())).runs().toList().reversed();
    int later = logsOf(index, just(part.last())).reversed().indexOf(part.generation().log().file());
    return IntStream.range(0, runs.size())
        .boxed()
        .sorted(Comparator.comparingInt(place -> Math.abs(place - later)))
        .map(runs::get)
        .filter(run -> run.summary().bytes() <= 2 * part.generation().logBytes() + RUN_SLACK_BYTES);
  }

  static Donors.Stretch just(long snapshot) {
    return new Donors.Stretch(snapshot - 1, snapshot + 1, Long.MAX_VALUE);
  }

  /// The logs that may have frames of a stretch, in order.
  static List<StoreFile> logsOf(Index index, Donors.Stretch stretch) {
    return index.generations().stream()
        .filter(each -> each.first() < stretch.before() && each.last() > stretch.after())
        .map(each -> each.log().file())
        .toList();
  }

  /// That of a snapshot's frames in some logs, as in [Donors#outlines].
  static Outline outline(List<StoreFile> logs, long snapshot, boolean damagedToo) {
    List<Outline> parts = new ArrayList<>();
    for (StoreFile log : logs) {
      try (var frames = FramePatcher.open(log, Long.MAX_VALUE)) {
        frames.forEach(
            damagedToo,
            head -> LogGaps.isIn(just(snapshot), head),
            (content, _) -> parts.add(outlineOf(content)));
      } catch (IOException | InternalError _) {
        // The other parts may be all that is wanted.
      }
    }
    return Outline.concatenate(parts);
  }

  private static byte[] changedIn(Flushed part, boolean byList) throws IOException {
    var all = new Longs();
    all.reserve(Math.toIntExact(part.records()));
    RecordSource source = Mender.scan(part.in(byList ? TreeName.LISTS : TreeName.ROWS));
    for (; source.has(1); source.at = source.end) {
      all.addAll(source.records, source.at, source.end);
    }
    long[] records = all.size == all.values.length ? all.values : all.toArray();
    long[] swapped = new RadixSort().swapped(records);
    var entry =
        new LogEntry.Changed(
            byList ? records : swapped, byList ? swapped : records, (int) part.gained());
    return new LogFormat().write(entry);
  }

  private static Optional<byte[]> contentOf(Generation part) {
    try {
      byte[] frame = Files.readAllBytes(part.log().file().path());
      return Optional.of(Frames.contentOf(Arrays.copyOf(frame, (int) part.logBytes())));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /// That of a damaged frame is right if the damage is in the changes.
  private static Outline outlineOf(byte[] content) {
    try {
      return LogFormat.outlineOf(content);
    } catch (Refusal _) {
      return Outline.EMPTY;
    }
  }

  private static Outline without(Outline all, Outline known) {
    var numbered = new LongOpenHashSet(known.numbered().positions());
    Set<ByteBuffer> entries =
        known.entries().stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
    long[] positions = all.numbered().positions();
    int[] places =
        IntStream.range(0, positions.length)
            .filter(i -> !numbered.contains(positions[i]))
            .toArray();
    return new Outline(
        all.numbered().select(places),
        all.entries().stream().filter(each -> !entries.contains(ByteBuffer.wrap(each))).toList());
  }

  /// @param dated the frame's last entry, or nothing
  private boolean writeFrom(List<Outline> outlines, List<byte[]> dated) throws IOException {
    for (Outline outline : outlines) {
      for (List<byte[]> changed : beginnings) {
        if (writeFrom(outline, changed, dated)) {
          return true;
        }
      }
    }
    return false;
  }

  /// Tries the start of an outline and its end, since it may span other parts that are lost.
  private boolean writeFrom(Outline outline, List<byte[]> changed, List<byte[]> dated)
      throws IOException {
    Households all = outline.numbered();
    List<byte[]> others = outline.entries();
    for (int taken = 0; taken <= others.size(); taken++) {
      for (boolean start : new boolean[] {true, false}) {
        int from = start ? 0 : others.size() - taken;
        List<byte[]> entries = new ArrayList<>(changed);
        entries.addAll(others.subList(from, from + taken));
        entries.addAll(dated);
        long room =
            generation.logBytes() - Frames.OVERHEAD - contentOf(Households.NONE, entries).length;
        // The households' kind and counts take less than one of them.
        int count = Math.clamp(room / HOUSEHOLD_BYTES, 0, all.size());
        int first = start ? 0 : all.size() - count;
        if (write(contentOf(all.range(first, first + count), entries))) {
          return true;
        }
      }
    }
    return false;
  }

  private byte[] contentOf(Households numbered, List<byte[]> entries) {
    return LogFormat.write(generation.last(), new Outline(numbered, entries));
  }

  private boolean write(byte[] guess) throws IOException {
    if (guess.length + Frames.OVERHEAD != generation.logBytes()) {
      return false;
    }
    Optional<byte[]> content =
        Splices.of(damaged.orElse(guess), guess)
            .filter(each -> Generation.digest(0, each) == generation.digest())
            .findFirst();
    if (content.isEmpty()) {
      return false;
    }
    StoreFile file = generation.log().file();
    byte[] frame = Frames.frame(file, 0, content.get());
    try (Disk.Output out = folder.disk().open(file.path(), 0)) {
      out.write(frame, frame.length);
      out.sync();
    }
    folder.disk().syncFolder(folder.path());
    return true;
  }
}
