package reach.archive;

import static java.util.stream.Collectors.toSet;
import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import reach.api.DigestSettings;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Household;

/// The erasures that one of a place's backups may lack. Every restore from the place
/// takes them all, so they have no order and no owner.
///
///     erasures/SHA256         an [Entry] as JSON, under its checksum
///     spare-erasures/SHA256   the same again
///
/// An [ErasureReceipt] names each. It is written after the entry, and deleted before it.
public record ErasureLog(Archive archive) {
  /// The most that one entry has.
  public static final int ENTRY_HOUSEHOLDS = SavedErasures.PAGE_HOUSEHOLDS;

  /// Each is a request of its own to S3.
  static final int ENTRIES_AT_ONCE = 16;

  private static final int FORMAT = 1;
  private static final List<String> FOLDERS = List.of("erasures", "spare-erasures");
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{64}");
  private static final int MAX_ENTRY_BYTES = 8 << 20;

  /// How many households a prune or a backup holds in memory at once.
  private static final int HELD_AT_ONCE = 1_000_000;

  /// @param digests the settings of the cluster that erased them
  /// @param page as in [SavedErasures]
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Entry(int format, DigestSettings digests, byte[] page) {
    List<Household> households() {
      return SavedErasures.parse(page);
    }
  }

  /// A snapshot at which some households are erased, and its cluster's settings then or later.
  public record Source(String cluster, long snapshot, DigestSettings digests) {}

  /// Durably adds an entry, and reads it back.
  ///
  /// @param witness a backup without which this is not the place
  public void add(List<Household> households, Source source, ListName witness) {
    require(households.size() <= ENTRY_HOUSEHOLDS, "too many erasures for one entry");
    byte[] content =
        Json.write(new Entry(FORMAT, source.digests, SavedErasures.toBytes(households)));
    String name = Chunk.sha256Of(content);
    paths(name).forEach(path -> archive.putBeside(witness, path, content));
    var receipt = new ErasureReceipt(source.snapshot, source.cluster, name);
    archive.putBeside(witness, receipt.path(), new byte[0]);
  }

  /// Adds those of a coming backup's erasures that the log and the oldest backup both lack. So no
  /// erasure depends on a list that may be damaged or deleted while an older one stays.
  ///
  /// @param step runs now and then
  public void cover(Backup coming, Runnable step) {
    List<ListName> lists = archive.lists();
    if (lists.isEmpty() || erasedPages(coming).isEmpty()) {
      return;
    }
    List<Chunk> oldest =
        archive.readIfPossible(lists.getFirst()).map(ErasureLog::erasedPages).orElse(List.of());
    Set<String> same = oldest.stream().map(Chunk::sha256).collect(toSet());
    var source = new Source(coming.cluster(), coming.snapshot(), coming.digests());
    erasedPages(coming).stream()
        .filter(page -> !same.contains(page.sha256()))
        .flatMap(page -> SavedErasures.load(archive, page).stream())
        .gather(Gatherers.windowFixed(HELD_AT_ONCE))
        .flatMap(some -> unknownAmong(some, oldest, step).stream())
        .gather(Gatherers.windowFixed(ENTRY_HOUSEHOLDS))
        .forEach(entry -> add(entry, source, lists.getLast()));
  }

  private Set<Household> unknownAmong(List<Household> some, List<Chunk> pages, Runnable step) {
    Set<Household> unknown = new LinkedHashSet<>(some);
    Stream.concat(
            pages.stream().map(this::householdsUnlessLost),
            names().stream()
                .gather(Gatherers.mapConcurrent(ENTRIES_AT_ONCE, this::householdsIfReadable)))
        .takeWhile(_ -> !unknown.isEmpty())
        .forEach(
            known -> {
              step.run();
              known.forEach(unknown::remove);
            });
    return unknown;
  }

  private List<Household> householdsUnlessLost(Chunk page) {
    return archive.loadUnlessLost(page).map(SavedErasures::parse).orElse(List.of());
  }

  private List<Household> householdsIfReadable(String name) {
    try {
      return read(name).map(Entry::households).orElse(List.of());
    } catch (Refusal _) {
      return List.of();
    }
  }

  private static List<Chunk> erasedPages(Backup backup) {
    return Stream.concat(
            backup.carriedErasures().stream(),
            backup.groups().stream().flatMap(group -> group.erased().stream()))
        .toList();
  }

  /// The receipts of entries that have gone, and whose households none of these backups lists.
  List<ErasureReceipt> lost(List<ListName> lists) {
    List<ErasureReceipt> receipts = ErasureReceipt.allIn(archive);
    Set<String> present = names();
    return receipts.stream()
        .filter(receipt -> !present.contains(receipt.entry()))
        .filter(receipt -> lists.stream().noneMatch(receipt::isCoveredBy))
        // A prune may have taken both meanwhile.
        .filter(receipt -> receipt.isIn(archive))
        .toList();
  }

  /// Whether one of these backups lists an entry's households.
  boolean isCovered(String entry, List<ListName> lists) {
    return ErasureReceipt.allIn(archive).stream()
        .anyMatch(
            receipt ->
                receipt.entry().equals(entry) && lists.stream().anyMatch(receipt::isCoveredBy));
  }

  Refusal refusalOf(ErasureReceipt lost) {
    return archive.damaged(
        "both copies of erasures/%s, which %s names, are missing"
            .formatted(lost.entry(), lost.path()));
  }

  SortedSet<String> names() {
    var names = new TreeSet<String>();
    for (String folder : FOLDERS) {
      archive.list(folder).stream().filter(NAME.asMatchPredicate()).forEach(names::add);
    }
    return names;
  }

  /// The paths of files that are no entries, such as those whose writer died.
  List<String> strays() {
    return FOLDERS.stream()
        .flatMap(
            folder ->
                archive.list(folder).stream()
                    .filter(NAME.asMatchPredicate().negate())
                    .map(name -> folder + "/" + name))
        .sorted()
        .toList();
  }

  /// Empty if neither copy is there. It refuses if one is, and none can be read.
  Optional<Entry> read(String name) {
    Refusal failure = null;
    for (String path : paths(name)) {
      try {
        Optional<Entry> entry = archive.get(path, MAX_ENTRY_BYTES).map(got -> parse(path, got));
        if (entry.isPresent()) {
          return entry;
        }
      } catch (Refusal cause) {
        failure = failure == null ? cause : failure;
      }
    }
    if (failure != null) {
      throw failure;
    }
    return Optional.empty();
  }

  private Entry parse(String path, byte[] content) {
    if (!path.endsWith(Chunk.sha256Of(content))) {
      throw archive.damaged(path + " fails its checksum");
    }
    int format = Json.MAPPER.readTree(content).path("format").asInt();
    if (format != FORMAT) {
      throw new Refusal(
          Reason.CONFLICT,
          "%s has format version %d; use the release that wrote it".formatted(path, format));
    }
    return Json.read(content, Entry.class);
  }

  /// Deletes the entries whose households the oldest and the newest of some backups list as erased.
  /// The oldest counts since an operator may yet delete the newest by hand.
  ///
  /// @return why it could not read the entries that it has left for that reason
  List<String> prune(List<ListName> kept) {
    List<Backup> backups =
        Stream.of(kept.getFirst(), kept.getLast()).distinct().map(archive::read).toList();
    List<ErasureReceipt> receipts = ErasureReceipt.allIn(archive);
    List<String> unreadable = new ArrayList<>();
    List<Named> held = new ArrayList<>();
    int households = 0;
    for (String name : names()) {
      try {
        Optional<Entry> entry = read(name).filter(found -> sharesCases(found, backups));
        if (entry.isPresent()) {
          held.add(new Named(name, entry.get().households()));
          households += held.getLast().households().size();
        }
      } catch (Refusal cause) {
        unreadable.add(cause.detail());
      }
      if (households >= HELD_AT_ONCE) {
        deleteListed(held, backups, receipts);
        held.clear();
        households = 0;
      }
    }
    deleteListed(held, backups, receipts);
    for (ErasureReceipt lost : lost(List.of())) {
      if (lost.isCoveredBy(kept.getFirst())) {
        archive.delete(lost.path());
      } else if (kept.stream().noneMatch(lost::isCoveredBy)) {
        unreadable.add(refusalOf(lost).detail());
      }
    }
    strays().stream().filter(path -> path.endsWith(".tmp")).forEach(archive::delete);
    return unreadable;
  }

  private record Named(String name, List<Household> households) {}

  /// Otherwise the entry is what tells a restore to check the other spellings of digests.
  private static boolean sharesCases(Entry entry, List<Backup> backups) {
    return backups.stream()
        .map(Backup::digests)
        .allMatch(own -> own.refolded() != null || !own.mayMissErasuresOf(entry.digests()));
  }

  private void deleteListed(
      List<Named> entries, List<Backup> backups, List<ErasureReceipt> receipts) {
    List<Named> listed = new ArrayList<>(entries);
    for (Backup backup : entries.isEmpty() ? List.<Backup>of() : backups) {
      Set<Household> unlisted = new HashSet<>();
      listed.forEach(entry -> unlisted.addAll(entry.households()));
      erasedPages(backup).forEach(page -> householdsUnlessLost(page).forEach(unlisted::remove));
      listed.removeIf(entry -> entry.households().stream().anyMatch(unlisted::contains));
    }
    Set<String> names = listed.stream().map(Named::name).collect(toSet());
    receipts.stream()
        .filter(receipt -> names.contains(receipt.entry()))
        .forEach(receipt -> archive.delete(receipt.path()));
    listed.forEach(entry -> paths(entry.name()).forEach(archive::delete));
  }

  private static List<String> paths(String name) {
    return FOLDERS.stream().map(folder -> folder + "/" + name).toList();
  }
}
