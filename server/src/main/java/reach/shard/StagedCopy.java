package reach.shard;

import static reach.base.Checks.require;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.rpc.Refusals;
import reach.runtime.Disk;
import reach.runtime.Host;
import reach.shard.ChunkReader.Range;
import reach.store.Scrub;

/// One attempt to fill a folder with the files of an offer. Each is synced and checked on another
/// thread while the next arrives.
///
/// It goes on from what earlier attempts left, even in another process, of the files that never
/// change. Those are checked like the others, and fetched again if they fail.
final class StagedCopy {
  /// What all attempts of a node share.
  record Means(Host host, StoreOpener opener, QueryLoad queries, Executor checkers) {}

  private record Check(Range range, CompletableFuture<Void> done) {}

  private final Means means;
  private final Disk disk;
  private final Member source;
  private final ReplicaSource.Offer offer;
  private final Path folder;

  /// By name, the bytes in the folder.
  private final Map<String, Long> staged = new HashMap<>();

  private final List<Check> checks = new ArrayList<>();
  private volatile boolean stopped;
  private boolean sourceIsSuspect;

  /// Clears the folder of all that it cannot use.
  StagedCopy(Means means, Member source, ReplicaSource.Offer offer, Path folder)
      throws IOException {
    this.means = means;
    this.source = source;
    this.offer = offer;
    this.folder = folder;
    disk = means.host.disk();
    var offered = new HashMap<String, Long>();
    for (ReplicaSource.File file : offer.files()) {
      require(file.name().matches("\\w[\\w.-]*"), "a source sent a bad file name");
      offered.put(file.name(), file.bytes());
    }
    for (String name : disk.list(folder)) {
      Path file = folder.resolve(name);
      if (offered.containsKey(name)
          && means.opener.neverChanges(file)
          && disk.size(file) <= offered.get(name)) {
        staged.put(name, disk.size(file));
      } else {
        disk.delete(file);
      }
    }
  }

  long missingBytes() {
    return IntStream.range(0, offer.files().size())
        .mapToObj(this::restOf)
        .mapToLong(range -> range.end() - range.from())
        .sum();
  }

  /// What a later attempt could go on from.
  long keptBytes() {
    return staged.entrySet().stream()
        .filter(file -> means.opener.neverChanges(folder.resolve(file.getKey())))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /// Whether a file that came whole in this attempt has failed its check.
  boolean sourceIsSuspect() {
    return sourceIsSuspect;
  }

  /// Returns once every file is synced and has passed its check. No check outlasts it.
  void fill(String identity) throws IOException {
    if (offer.files().isEmpty()) {
      return;
    }
    try {
      // The last file is the index, by which the others are checked.
      int last = offer.files().size() - 1;
      Range index = restOf(last);
      try (var reader = readerOf(List.of(index))) {
        write(index, reader);
      }
      StoreOpener.FileChecks files = checksOf(identity);
      startCheck(index, files);
      // The last check overlaps nothing, so it is of the smallest file.
      List<Range> wanted =
          IntStream.range(0, last)
              .mapToObj(this::restOf)
              .sorted(Comparator.comparingLong(Range::end).reversed())
              .toList();
      do {
        wanted = fetch(wanted, files);
      } while (!wanted.isEmpty());
    } finally {
      stopped = true;
      checks.forEach(this::await);
    }
  }

  private StoreOpener.FileChecks checksOf(String identity) throws IOException {
    try {
      return means.opener.checks(
          folder, identity, offer.files().stream().map(ReplicaSource.File::name).toList());
    } catch (Refusal damaged) {
      sourceIsSuspect = true;
      throw damaged;
    }
  }

  /// Returns the files that were resumed and have failed their checks.
  private List<Range> fetch(List<Range> ranges, StoreOpener.FileChecks files) throws IOException {
    var again = new ArrayList<Range>();
    try (var reader = readerOf(ranges)) {
      for (Range range : ranges) {
        write(range, reader);
        startCheck(range, files);
        while (!checks.isEmpty() && checks.getFirst().done.isDone()) {
          settle(checks.removeFirst(), again);
        }
      }
    }
    while (!checks.isEmpty()) {
      settle(checks.removeFirst(), again);
    }
    return again;
  }

  private ChunkReader readerOf(List<Range> ranges) {
    return new ChunkReader(means.host, source, offer.lease(), ranges);
  }

  private Range restOf(int file) {
    ReplicaSource.File offered = offer.files().get(file);
    return new Range(file, staged.getOrDefault(offered.name(), 0L), offered.bytes());
  }

  private String nameOf(Range range) {
    return offer.files().get(range.file()).name();
  }

  private void write(Range range, ChunkReader reader) throws IOException {
    Path target = folder.resolve(nameOf(range));
    Runnable giveWay = means.queries.givingWay();
    long offset = range.from();
    do {
      byte[] chunk = offset < range.end() ? reader.next() : new byte[0];
      disk.append(target, chunk);
      offset += chunk.length;
      staged.put(nameOf(range), offset);
      giveWay.run();
    } while (offset < range.end());
  }

  private void startCheck(Range range, StoreOpener.FileChecks files) {
    var done = new CompletableFuture<Void>();
    means.checkers.execute(
        () -> {
          try {
            check(nameOf(range), files);
            done.complete(null);
          } catch (IOException | RuntimeException failure) {
            done.completeExceptionally(failure);
          }
        });
    checks.add(new Check(range, done));
  }

  private void check(String name, StoreOpener.FileChecks files) throws IOException {
    if (!stopped) {
      disk.sync(folder.resolve(name));
    }
    Runnable giveWay = means.queries.givingWay();
    Scrub scrub = files.of(name);
    while (!stopped && scrub.step() != Scrub.Stage.DONE) {
      giveWay.run();
    }
  }

  private void await(Check check) {
    while (!check.done.isDone()) {
      means.host.scheduler().await(check.done, ReplicaManager.PERIOD);
    }
  }

  private void settle(Check check, List<Range> again) throws IOException {
    await(check);
    if (!check.done.isCompletedExceptionally()) {
      return;
    }
    Throwable failure = check.done.exceptionNow();
    if (failure instanceof IOException ofThisDisk) {
      throw ofThisDisk;
    }
    staged.remove(nameOf(check.range));
    disk.delete(folder.resolve(nameOf(check.range)));
    if (check.range.from() == 0) {
      sourceIsSuspect = true;
      throw Refusals.of(failure);
    }
    again.add(restOf(check.range.file()));
  }
}
