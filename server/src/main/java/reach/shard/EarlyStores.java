package reach.shard;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.store.Store;

/// The stores that a starting node opens while it waits for the catalog. They are not replicas:
/// nothing reads, follows or reports one until the [ReplicaManager] has taken it, and has asked the
/// catalog about it as about any other. See journal/catching-up.md. Any thread may close it.
final class EarlyStores implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EarlyStores.class);

  private final StoreOpener opener;
  private final ReplicaFolders folders;
  private final Map<Path, Store> byFolder = new ConcurrentSkipListMap<>();
  private final Set<Path> tried = new HashSet<>();

  EarlyStores(StoreOpener opener, ReplicaFolders folders) {
    this.opener = opener;
    this.folders = folders;
  }

  /// Says whether this was the folder's first try. One that does not simply open is left to the
  /// manager, since what to do about it depends on the placement.
  boolean tryOnce(Path folder, String identity) {
    if (!tried.add(folder)) {
      return false;
    }
    try {
      long room = HeldHouseholds.mostToOpen() - roomTaken();
      folders.makeDurable(folder);
      if (opener.conversion(folder, identity).isEmpty()
          && opener.householdsIn(folder, identity, room) <= room) {
        byFolder.put(folder, opener.open(folder, identity));
      }
    } catch (IOException | RuntimeException failure) {
      LOG.debug("{} will be tried again once the catalog answers", folder, failure);
    }
    return true;
  }

  /// The caller must close it.
  Optional<Store> take(Path folder) {
    return Optional.ofNullable(byFolder.remove(folder));
  }

  /// Closes the stores of all other folders.
  void keepOnly(Collection<Path> wanted) {
    for (Path folder : List.copyOf(byFolder.keySet())) {
      if (!wanted.contains(folder)) {
        take(folder).ifPresent(Store::close);
      }
    }
  }

  /// What they take of the heap's room, in households.
  long roomTaken() {
    return byFolder.values().stream()
        .mapToLong(store -> store.householdNumbers() + HeldHouseholds.othersOf(store))
        .sum();
  }

  @Override
  public void close() {
    keepOnly(List.of());
  }
}
