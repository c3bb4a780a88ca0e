package reach.store.engine.write;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import reach.store.Store;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Index;
import reach.store.engine.state.IndexFormat;
import reach.store.engine.state.View;
import reach.store.engine.state.Views;
import reach.store.file.Disk;
import reach.store.file.StoreFile;

/// Replaces the index, and deletes the files that it no longer names. Flushes, the start and end of
/// merges, and checkpoints take turns under its lock.
public final class Committer {
  public interface Work<T> {
    T run(View view) throws IOException;
  }

  private final Folder folder;
  private final Views views;
  private final Headroom headroom;
  private final SpareIndex spare;
  private final ReentrantLock lock = new ReentrantLock(true);

  /// Files to delete after the next commit, unless it names them.
  private final Set<Path> doubtful = new HashSet<>();

  /// Each open checkpoint's folder, and the snapshot through which its files are clean.
  private final Map<Path, Long> checkpoints = new ConcurrentHashMap<>();

  /// Those among them that are closed, and have yet to be deleted.
  private final Set<Path> closedCheckpoints = ConcurrentHashMap.newKeySet();

  private volatile long cleanThrough;
  private volatile boolean hasSpare;

  public Committer(Folder folder, Views views) {
    this.folder = folder;
    this.views = views;
    headroom = new Headroom(folder);
    spare = new SpareIndex(folder);
    cleanThrough = views.index().cleanThrough();
  }

  Headroom headroom() {
    return headroom;
  }

  /// Does some work while the index stays the view's, apart from the work's own commits.
  public <T> T exclusively(Work<T> work) throws IOException {
    lock.lock();
    try (View view = views.open()) {
      return work.run(view);
    } finally {
      lock.unlock();
    }
  }

  /// Returns once no work can commit any more. The views must be closed.
  @SuppressWarnings("LockNotBeforeTry") // It only waits for the lock.
  public void awaitIdle() {
    lock.lock();
    lock.unlock();
  }

  /// Only within [#exclusively].
  public void commit(Index proposed, NewFiles created) throws IOException {
    requireOpen();
    Index next = proposed.withCleanThrough();
    byte[] bytes = IndexFormat.write(next, folder.identity());
    spare.delete();
    try {
      replace(next, bytes, created);
    } catch (IOException | RuntimeException e) {
      writeSpare();
      throw e;
    }
    hasSpare = spare.write(bytes);
  }

  /// Writes the [SpareIndex] if no commit has, since the store was opened or [#doubtSpare].
  public void keepSpare() throws IOException {
    if (!hasSpare) {
      boolean _ =
          exclusively(
              _ -> {
                requireOpen();
                spare.delete();
                writeSpare();
                return true;
              });
    }
  }

  /// Nothing reads the spare of a sound store, so damage to it would stay.
  public void doubtSpare() {
    hasSpare = false;
  }

  private void requireOpen() throws IOException {
    if (views.isClosed()) {
      throw new InterruptedIOException("the store was closed before a commit");
    }
  }

  private void writeSpare() {
    hasSpare = spare.write(IndexFormat.write(views.index(), folder.identity()));
  }

  private void replace(Index next, byte[] bytes, NewFiles created) throws IOException {
    Index old = views.index();
    Set<StoreFile> oldFiles = old.files().keySet();
    Set<StoreFile> nextFiles = next.files().keySet();
    if (!oldFiles.containsAll(nextFiles)) {
      // The files' names must be durable before an index that needs them.
      folder.disk().syncFolder(folder.path());
    }
    try {
      folder.disk().replace(folder.indexFile(), bytes);
    } catch (IOException e) {
      // The new index may be in place all the same. If not, a full disk needs the space back.
      if (!isOnDisk(old)) {
        doubtful.addAll(created.handOver());
      }
      throw e;
    }
    doubtful.addAll(created.handOver());
    views.install(next);
    oldFiles.forEach(file -> doubtful.add(file.path()));
    nextFiles.forEach(file -> doubtful.remove(file.path()));
    for (Path path : List.copyOf(doubtful)) {
      folder.disk().delete(path);
      doubtful.remove(path);
    }
    if (cleanThrough < next.totals().lastErasure() && next.cleanThrough() > cleanThrough) {
      // A power loss must not bring back a file that is reported as purged.
      folder.disk().syncFolder(folder.path());
    }
    cleanThrough = next.cleanThrough();
  }

  private boolean isOnDisk(Index index) {
    try {
      return Arrays.equals(
          Files.readAllBytes(folder.indexFile()), IndexFormat.write(index, folder.identity()));
    } catch (IOException e) {
      return false;
    }
  }

  public long cleanThrough() {
    long own = cleanThrough;
    return checkpoints.values().stream().reduce(own, Math::min);
  }

  /// Links the present index's files into a new subfolder. The active log goes on growing there,
  /// but a store ignores whatever lies past the length that its index gives.
  public Store.Checkpoint checkpoint() throws IOException {
    return exclusively(
        view -> {
          Path links = Files.createTempDirectory(folder.path(), Folder.CHECKPOINT_PREFIX);
          checkpoints.put(links, cleanThrough);
          var pinned = new Pinned(links, view.index().totals().snapshot());
          try {
            pinned.fill(view.index());
            return pinned;
          } catch (IOException | RuntimeException e) {
            pinned.close();
            throw e;
          }
        });
  }

  /// A folder that cannot be deleted now, as when no file descriptor is left, waits for the next
  /// call. Until then it holds [#cleanThrough] back.
  public void deleteClosedCheckpoints() {
    for (Path links : List.copyOf(closedCheckpoints)) {
      try {
        folder.disk().delete(links);
      } catch (IOException | UncheckedIOException _) {
        continue;
      }
      checkpoints.remove(links);
      closedCheckpoints.remove(links);
    }
  }

  private final class Pinned implements Store.Checkpoint {
    private final Path links;
    private final long snapshot;
    private final List<Path> files = new ArrayList<>();

    Pinned(Path links, long snapshot) {
      this.links = links;
      this.snapshot = snapshot;
    }

    void fill(Index index) throws IOException {
      for (StoreFile file : index.files().keySet()) {
        try {
          files.add(Files.createLink(links.resolve(file.path().getFileName()), file.path()));
        } catch (NoSuchFileException e) {
          throw file.damaged("is missing");
        }
      }
      byte[] bytes = IndexFormat.write(index, folder.identity());
      files.add(links.resolve(IndexFormat.FILE));
      try (Disk.Output out = folder.disk().open(files.getLast(), 0)) {
        out.write(bytes, bytes.length);
      }
    }

    @Override
    public long snapshot() {
      return snapshot;
    }

    @Override
    public List<Path> files() {
      return List.copyOf(files);
    }

    @Override
    public void close() {
      closedCheckpoints.add(links);
      deleteClosedCheckpoints();
    }
  }
}
