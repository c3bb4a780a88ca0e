package reach.archive;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import reach.api.DigestSettings;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Household;

/// The erasures that a place knows of from after one of its backups. Every later backup counts,
/// since a cluster that was rolled back has forgotten some. So does one that has since gone from
/// the listing, since a folder whose mount is away looks empty.
///
/// It also has those that the backup's own cluster had [forgotten][ForgottenErasures], and all of
/// the place's [ErasureLog].
public final class LaterErasures {
  /// What one backup adds to those that are newer.
  ///
  /// @param groups each has its new pages of erasures, or none if only its store tells
  public record Part(long snapshot, List<Backup.Group> groups) {
    private List<Chunk> chunks() {
      return groups.stream()
          .flatMap(
              group ->
                  (group.erased().isEmpty() ? List.of(group.store()) : group.erased()).stream())
          .toList();
    }
  }

  private static final String REMOUNT =
      "Check that the place is mounted, and run the restore again.";

  private final Archive archive;
  private final ListName restored;
  private final Backup own;
  private final boolean skipUnreadable;
  private boolean otherCase;
  private final NavigableSet<ListName> later = new TreeSet<>();

  /// Those whose erasures have been read in full, and so are never skipped.
  private final Set<ListName> readable = new HashSet<>();

  /// The same for the entries of the log.
  private final Set<String> readableEntries = ConcurrentHashMap.newKeySet();

  private final SortedSet<String> warnings = new ConcurrentSkipListSet<>();

  /// @param skipUnreadable whether the operator will do without those that cannot be read
  public LaterErasures(Archive archive, ListName restored, boolean skipUnreadable) {
    this.archive = archive;
    this.restored = restored;
    this.skipUnreadable = skipUnreadable;
    List<ListName> lists = listAgain();
    if (!lists.contains(restored)) {
      throw archive.missing(restored.path());
    }
    own = archive.readEither(restored);
    if (!own.carriesErasures()) {
      // It carries none, so the last list of each series that its cluster has abandoned must tell.
      Map<Long, ListName> abandoned = new HashMap<>();
      lists.stream()
          .filter(list -> list.series() < restored.series() && list.sharesHistoryWith(restored))
          .forEach(list -> abandoned.put(list.series(), list));
      later.addAll(abandoned.values());
    }
  }

  private List<ListName> listAgain() {
    List<ListName> lists = archive.lists();
    lists.stream().filter(list -> list.compareTo(restored) > 0).forEach(later::add);
    return lists;
  }

  /// Whether the place knows of erasures that the backup may lack.
  public boolean mayExist() {
    return !later.isEmpty() || !own.carriedErasures().isEmpty() || !readableEntries.isEmpty();
  }

  /// Names what was not used.
  public List<String> warnings() {
    return List.copyOf(warnings);
  }

  /// The backup's settings, marked if any erasure that was read came from another case of digests.
  public DigestSettings digests() {
    return otherCase ? own.digests().asRefolded() : own.digests();
  }

  /// Refuses for the damage that is cheap to find.
  ///
  /// @param step runs before each chunk is read
  /// @return as [#forEach]
  public Set<String> check(Runnable step) {
    return forEach(
        part -> {
          for (Chunk chunk : part.chunks()) {
            step.run();
            var _ = archive.load(chunk);
          }
        },
        _ -> {},
        step);
  }

  /// Hands over the log's households, and then each later backup's part, newest first. A prune
  /// deletes only entries that a backup lists, so in this order none is missed.
  ///
  /// @param use refuses as `CONFLICT` if it cannot read one
  /// @param erase is given few enough households for one change
  /// @param step runs for each entry of the log
  /// @return the checksums of the entries and chunks that were used
  public Set<String> forEach(Consumer<Part> use, Consumer<List<Household>> erase, Runnable step) {
    Set<String> taken = new HashSet<>();
    useLog(erase, step, taken);
    List<ListName> lists = listAgain();
    for (ListName list : later.reversed()) {
      try {
        Backup backup = archive.readEither(list);
        Part part = partOf(backup, taken);
        otherCase |=
            !partOf(backup, Set.of()).groups().isEmpty()
                && own.digests().mayMissErasuresOf(backup.digests());
        use.accept(part);
        part.chunks().forEach(chunk -> taken.add(chunk.sha256()));
        if (backup.listsErasures()) {
          readable.add(list);
        }
      } catch (Refusal cause) {
        skipOrRefuse(list, cause);
      }
    }
    useCarried(use, taken);
    var log = new ErasureLog(archive);
    for (ErasureReceipt lost : log.lost(used())) {
      skipOrRefuse("the erasures since a backup", false, log.refusalOf(lost));
    }
    if (!lists.contains(restored)) {
      throw new Refusal(
          Reason.CONFLICT, "%s. %s".formatted(archive.missing(restored.path()).detail(), REMOUNT));
    }
    return taken;
  }

  private void useLog(Consumer<List<Household>> erase, Runnable step, Set<String> taken) {
    var log = new ErasureLog(archive);
    for (String path : log.strays()) {
      warnings.add("%s was passed over, as it is not a finished file of erasures.".formatted(path));
    }
    SortedSet<String> names = log.names();
    // Only a prune may have taken one away, and not a mount that was gone for a moment.
    names.addAll(readableEntries);
    names.stream()
        .gather(
            Gatherers.mapConcurrent(
                ErasureLog.ENTRIES_AT_ONCE, name -> Map.entry(name, read(log, name))))
        .flatMap(
            named -> {
              step.run();
              if (named.getValue().isEmpty()) {
                return Stream.empty();
              }
              ErasureLog.Entry entry = named.getValue().get();
              taken.add(named.getKey());
              otherCase |= own.digests().mayMissErasuresOf(entry.digests());
              return entry.households().stream();
            })
        .gather(Gatherers.windowFixed(SavedErasures.PAGE_HOUSEHOLDS))
        .forEach(erase);
  }

  /// The backups whose erasures it takes.
  private List<ListName> used() {
    return Stream.concat(Stream.of(restored), later.stream()).toList();
  }

  /// Empty if the entry has been pruned, is skipped, or cannot be read and is in a backup.
  private Optional<ErasureLog.Entry> read(ErasureLog log, String name) {
    try {
      Optional<ErasureLog.Entry> entry = log.read(name);
      if (entry.isPresent()) {
        readableEntries.add(name);
      } else if (!archive.lists().contains(restored) || log.names().contains(name)) {
        throw archive.missing("erasures/" + name);
      }
      return entry;
    } catch (Refusal cause) {
      boolean wasReadable = readableEntries.contains(name);
      if (wasReadable || !log.isCovered(name, used())) {
        skipOrRefuse("the erasures since a backup", wasReadable, cause);
      }
      return Optional.empty();
    }
  }

  private void useCarried(Consumer<Part> use, Set<String> taken) {
    var part = new Part(own.snapshot(), carriedBy(own, taken));
    try {
      if (!part.groups().isEmpty()) {
        use.accept(part);
        part.chunks().forEach(chunk -> taken.add(chunk.sha256()));
        readable.add(restored);
      }
    } catch (Refusal cause) {
      skipOrRefuse(restored, cause);
    }
  }

  /// Any group can stand for them, since a page's households are placed anew.
  private static List<Backup.Group> carriedBy(Backup backup, Set<String> taken) {
    List<Chunk> pages = untaken(backup.carriedErasures(), taken);
    return pages.isEmpty() ? List.of() : List.of(withPages(backup.groups().getFirst(), pages));
  }

  private static List<Chunk> untaken(List<Chunk> pages, Set<String> taken) {
    return pages.stream().filter(page -> !taken.contains(page.sha256())).toList();
  }

  private static Backup.Group withPages(Backup.Group group, List<Chunk> pages) {
    return new Backup.Group(group.node(), group.store(), group.pairs(), group.bytes(), pages);
  }

  private static Part partOf(Backup backup, Set<String> taken) {
    List<Backup.Group> groups = new ArrayList<>(carriedBy(backup, taken));
    for (Backup.Group group : backup.groups()) {
      List<Chunk> pages = untaken(group.erased(), taken);
      if (backup.listsErasures() ? !pages.isEmpty() : !taken.contains(group.store().sha256())) {
        groups.add(withPages(group, pages));
      }
    }
    return new Part(backup.snapshot(), groups);
  }

  private void skipOrRefuse(ListName list, Refusal cause) {
    String which = list.compareTo(restored) > 0 ? "later backup" : "backup";
    skipOrRefuse(
        "the erasures of the %s of snapshot %d".formatted(which, list.snapshot()),
        readable.contains(list),
        cause);
  }

  private void skipOrRefuse(String what, boolean wasReadable, Refusal cause) {
    if (cause.reason() != Reason.CONFLICT) {
      throw cause;
    }
    String advice;
    if (wasReadable || !archive.lists().contains(restored)) {
      advice = REMOUNT;
    } else if (skipUnreadable) {
      warnings.add("Skipped %s: %s.".formatted(what, cause.detail()));
      return;
    } else {
      advice = "To restore without them, add --skip-unreadable-erasures, and then send them again.";
    }
    throw new Refusal(
        Reason.CONFLICT, "%s cannot be read: %s. %s".formatted(what, cause.detail(), advice));
  }
}
