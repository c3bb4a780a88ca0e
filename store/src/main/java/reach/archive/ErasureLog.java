package reach.archive;

import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reach.api.DigestSettings;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Household;

/// The erasures that were written to a place between its backups. Every restore from the place
/// takes them all, so they have no order and no owner.
///
///     erasures/SHA256         an [Entry] as JSON, under its checksum
///     spare-erasures/SHA256   the same again
///
/// Nothing names an entry, so only its second copy keeps a lost file from going unnoticed.
public record ErasureLog(Archive archive) {
  /// The most that one entry has.
  public static final int ENTRY_HOUSEHOLDS = SavedErasures.PAGE_HOUSEHOLDS;

  private static final int FORMAT = 1;
  private static final List<String> FOLDERS = List.of("erasures", "spare-erasures");
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{64}");
  private static final int MAX_ENTRY_BYTES = 8 << 20;

  /// How many households a prune holds in memory at once.
  private static final int PRUNED_AT_ONCE = 1_000_000;

  /// @param digests the settings of the cluster that erased them
  /// @param page as in [SavedErasures]
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Entry(int format, DigestSettings digests, byte[] page) {
    List<Household> households() {
      return SavedErasures.parse(page);
    }
  }

  /// Durably adds an entry, and reads it back.
  public void add(List<Household> households, DigestSettings digests) {
    require(households.size() <= ENTRY_HOUSEHOLDS, "too many erasures for one entry");
    byte[] content = Json.write(new Entry(FORMAT, digests, SavedErasures.toBytes(households)));
    for (String path : paths(Chunk.sha256Of(content))) {
      archive.put(path, content);
      if (!archive.holds(path, content)) {
        throw archive.missing(path);
      }
    }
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

  /// Deletes the entries whose households each of some backups lists as erased.
  ///
  /// @return why it could not read the entries that it has left for that reason
  List<String> prune(List<Backup> backups) {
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
      if (households >= PRUNED_AT_ONCE) {
        deleteListed(held, backups);
        held.clear();
        households = 0;
      }
    }
    deleteListed(held, backups);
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

  private void deleteListed(List<Named> entries, List<Backup> backups) {
    List<Named> listed = new ArrayList<>(entries);
    for (Backup backup : entries.isEmpty() ? List.<Backup>of() : backups) {
      Set<Household> unlisted = new HashSet<>();
      listed.forEach(entry -> unlisted.addAll(entry.households()));
      Stream.concat(
              backup.carriedErasures().stream(),
              backup.groups().stream().flatMap(group -> group.erased().stream()))
          .flatMap(page -> archive.loadUnlessLost(page).stream())
          .forEach(page -> SavedErasures.parse(page).forEach(unlisted::remove));
      listed.removeIf(entry -> entry.households().stream().anyMatch(unlisted::contains));
    }
    listed.forEach(entry -> paths(entry.name()).forEach(archive::delete));
  }

  private static List<String> paths(String name) {
    return FOLDERS.stream().map(folder -> folder + "/" + name).toList();
  }
}
