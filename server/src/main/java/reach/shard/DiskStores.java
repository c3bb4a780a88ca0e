package reach.shard;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.cluster.NodeConfig;
import reach.manifest.Slot;
import reach.runtime.SystemDisk;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.Donors;
import reach.store.Scrub;
import reach.store.Store;
import reach.store.details.DetailMender;
import reach.store.engine.LsmStore;
import reach.store.engine.mend.Mender;
import reach.store.engine.state.FileCheck;
import reach.store.engine.state.IndexFormat;
import reach.store.file.StoreFile;
import reach.store.legacy.Conversion;

/// The stores of a real node, in this release's format or in 0.3.0's.
public final class DiskStores implements StoreOpener {
  @Override
  public Store open(Path folder, String identity) throws IOException {
    return LsmStore.open(folder, identity);
  }

  @Override
  public void create(Path folder, String identity, long snapshot) throws IOException {
    try (LsmStore store = LsmStore.open(folder, identity)) {
      store.importPairs(snapshot, Change.Pairs.NONE);
      store.flush();
    }
  }

  @Override
  public Optional<Conversion> conversion(Path folder, String identity) throws IOException {
    return Conversion.of(folder, identity);
  }

  @Override
  public Slot newestSlot(Path folder, String identity) throws IOException {
    Optional<Conversion> old = conversion(folder, identity);
    if (old.isPresent()) {
      return new Slot(old.get().snapshot(), 0);
    }
    LsmStore.Begun begun = LsmStore.newestBegunIn(folder, identity);
    return new Slot(begun.snapshot(), begun.era());
  }

  @Override
  public long householdsIn(Path folder, String identity, long room) throws IOException {
    return LsmStore.householdsIn(folder, identity, room);
  }

  @Override
  public FileChecks checks(Path folder, String identity, List<String> names) throws IOException {
    var checks = new HashMap<String, FileCheck>();
    for (FileCheck check : LsmStore.checksIn(folder, identity)) {
      checks.put(String.valueOf(check.file().path().getFileName()), check);
    }
    if (!Set.copyOf(names).containsAll(checks.keySet())) {
      throw new Refusal(Reason.DAMAGED, "a copy of " + identity + " lacks a file");
    }
    return name -> checks.containsKey(name) ? checks.get(name).inParts() : () -> Scrub.Stage.DONE;
  }

  @Override
  public boolean neverChanges(Path file) {
    return StoreFile.at(file).filter(it -> it.kind() == StoreFile.Kind.RUN).isPresent();
  }

  @Override
  public boolean mend(Path folder, String identity, Donors donors) throws IOException {
    return Mender.mend(folder, identity, donors);
  }

  @Override
  public boolean isSound(Path folder, String identity) throws IOException {
    verify(folder, identity);
    return true;
  }

  @Override
  public Optional<byte[]> findFrame(Path folder, Donors.Wanted wanted) throws IOException {
    return Mender.findFrame(folder, wanted);
  }

  @Override
  public NavigableMap<Long, byte[]> logged(Path folder, Donors.Stretch stretch) throws IOException {
    return Mender.logged(folder, stretch);
  }

  @Override
  public Optional<byte[]> findDamagedFrame(Path folder, Donors.Wanted wanted) throws IOException {
    return Mender.findDamagedFrame(folder, wanted);
  }

  @Override
  public List<byte[]> parts(Path folder, String identity, Donors.Stretch stretch)
      throws IOException {
    return Mender.parts(folder, identity, stretch);
  }

  @Override
  public Optional<byte[]> outline(Path folder, String identity, long snapshot, boolean damagedToo)
      throws IOException {
    return Optional.of(Mender.outline(folder, identity, snapshot, damagedToo));
  }

  @Override
  public boolean knows(Path folder, Household household) throws IOException {
    return Mender.knows(folder, household);
  }

  @Override
  public Households households(Path folder, String identity, Donors.Buckets wanted)
      throws IOException {
    return Mender.households(folder, identity, wanted);
  }

  @Override
  public Optional<Donors.Staged> staged(Path folder, String identity, Donors.WantedLoad lost) {
    return Mender.staged(folder, identity, lost);
  }

  @Override
  public Optional<Donors.GivenDays> days(Path folder, String identity, Donors.WantedDays lost) {
    return Mender.days(folder, identity, lost);
  }

  @Override
  public Optional<Donors.Pairs> pairs(Path folder, String identity, Donors.Lost lost) {
    return Mender.pairs(folder, identity, lost);
  }

  @Override
  public Optional<Donors.Pairs> guessedPairs(Path folder, String identity, Donors.Lost lost) {
    return Mender.guessedPairs(folder, identity, lost);
  }

  @Override
  public Optional<Donors.Roster> roster(
      Path folder, String identity, long era, Donors.Buckets wanted) {
    return Mender.roster(folder, identity, era, wanted);
  }

  @Override
  public Optional<byte[]> details(Path folder, String identity, DetailMender.Wanted wanted) {
    return Mender.details(folder, identity, wanted);
  }

  /// An index in a node's data folder that is whole, and names another cluster.
  public static Optional<Path> ofAnotherCluster(NodeConfig config) throws IOException {
    return new ReplicaFolders(new SystemDisk(), config.data())
        .all().stream()
            .flatMap(
                folder -> Stream.of(IndexFormat.FILE, IndexFormat.SPARE_FILE).map(folder::resolve))
            .filter(
                index ->
                    IndexFormat.identityIn(index)
                        .filter(identity -> !ReplicaFolders.isOf(config.clusterId(), identity))
                        .isPresent())
            .findFirst();
  }

  /// Checks every byte of a store that no node has open, and changes nothing.
  public static void verify(Path folder, String identity) throws IOException {
    Optional<Conversion> conversion = Conversion.of(folder, identity);
    if (conversion.isPresent()) {
      conversion.get().verify();
    } else {
      LsmStore.verify(folder, identity);
    }
  }
}
