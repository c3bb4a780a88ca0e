package reach.shard;

import static reach.base.Checks.invariant;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import reach.manifest.Slot;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.Donors;
import reach.store.Scrub;
import reach.store.Store;
import reach.store.details.DetailMender;
import reach.store.legacy.Conversion;

/// Opens the store in a folder, or creates one if the folder is empty.
@FunctionalInterface
public interface StoreOpener {
  /// @param identity names the cluster and the group; files with another are refused
  Store open(Path folder, String identity) throws IOException;

  /// Prepares an empty folder to open as an empty store at a snapshot, and syncs what it writes.
  default void create(Path folder, String identity, long snapshot) throws IOException {
    invariant(snapshot == 0, "this kind of store begins only at snapshot 0");
  }

  /// The [newest slot][Store#newestBegun] of a store that is not open.
  default Slot newestSlot(Path folder, String identity) throws IOException {
    try (Store store = open(folder, identity)) {
      return new Slot(store.newestBegun(), store.era());
    }
  }

  /// About how many households a store that is not open would keep in the heap. A figure of up to
  /// `room` may be far too high.
  default long householdsIn(Path folder, String identity, long room) throws IOException {
    return 0;
  }

  /// The checks of a copy's files, each of which needs no other.
  @FunctionalInterface
  interface FileChecks {
    Scrub of(String name);
  }

  /// For a copy of a [checkpoint][Store#checkpoint] of which only the last file has come. It
  /// refuses if that is damaged, or needs a file that is not among the names.
  default FileChecks checks(Path folder, String identity, List<String> names) throws IOException {
    throw new UnsupportedOperationException("this kind of store cannot be copied");
  }

  /// Whether every sound file of this name has the same bytes, so that its copy can be resumed.
  default boolean neverChanges(Path file) {
    return false;
  }

  /// Mends a damaged store that is not open, and says whether it changed. It may refuse instead.
  default boolean mend(Path folder, String identity, Donors donors) throws IOException {
    return false;
  }

  /// Whether a store that is not open passes every check. It may refuse instead, and say why.
  default boolean isSound(Path folder, String identity) throws IOException {
    return false;
  }

  /// As [Donors#find], in the folder of a store that may be damaged.
  default Optional<byte[]> findFrame(Path folder, Donors.Wanted wanted) throws IOException {
    return Optional.empty();
  }

  /// The same for one copy's part of [Donors#logged].
  default NavigableMap<Long, byte[]> logged(Path folder, Donors.Stretch stretch)
      throws IOException {
    return new TreeMap<>();
  }

  /// The same for [Donors#findDamaged].
  default Optional<byte[]> findDamagedFrame(Path folder, Donors.Wanted wanted) throws IOException {
    return Optional.empty();
  }

  /// The same for [Donors#parts].
  default List<byte[]> parts(Path folder, String identity, Donors.Stretch stretch)
      throws IOException {
    return List.of();
  }

  /// The same for [Donors#outlines].
  default Optional<byte[]> outline(Path folder, String identity, long snapshot, boolean damagedToo)
      throws IOException {
    return Optional.empty();
  }

  /// The same for [Donors#know].
  default boolean knows(Path folder, Household household) throws IOException {
    return false;
  }

  /// The same for [Donors#households].
  default Households households(Path folder, String identity, Donors.Buckets wanted)
      throws IOException {
    return Households.NONE;
  }

  /// The same for [Donors#staged].
  default Optional<Donors.Staged> staged(Path folder, String identity, Donors.WantedLoad lost) {
    return Optional.empty();
  }

  /// The same for [Donors#days].
  default Optional<Donors.GivenDays> days(Path folder, String identity, Donors.WantedDays lost) {
    return Optional.empty();
  }

  /// The same for [Donors#pairs].
  default Optional<Donors.Pairs> pairs(Path folder, String identity, Donors.Lost lost) {
    return Optional.empty();
  }

  /// The same for [Donors#guessedPairs].
  default Optional<Donors.Pairs> guessedPairs(Path folder, String identity, Donors.Lost lost) {
    return Optional.empty();
  }

  /// The same for [Donors#rosters].
  default Optional<Donors.Roster> roster(
      Path folder, String identity, long era, Donors.Buckets wanted) {
    return Optional.empty();
  }

  /// The same for [Donors#details].
  default Optional<byte[]> details(Path folder, String identity, DetailMender.Wanted wanted) {
    return Optional.empty();
  }

  /// What must be done first, if an earlier release wrote the folder. Asking changes nothing.
  default Optional<Conversion> conversion(Path folder, String identity) throws IOException {
    return Optional.empty();
  }
}
