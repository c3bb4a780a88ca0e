package reach.shard;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.SliceFormat;
import reach.cluster.GroupSet;
import reach.log.LogReader;
import reach.manifest.Regrouping;
import reach.manifest.Slot;
import reach.runtime.Host;
import reach.sketch.Sharding;
import reach.store.Export;
import reach.store.Store;

/// Builds the first replica of a new group, a page at a time. It takes the serving groups' exports
/// of the [base][Regrouping#base], and then from the log the pairs of the loads that were open.
///
/// It builds one at a time, and starts over after a crash. For one thread.
final class ReplicaBuilder {
  /// About what a page should bring, which takes a fraction of a second to apply.
  private static final int PAGE_PAIRS = 200_000;

  /// The most that a source looks at for one page, however few of them are this group's.
  private static final int MOST_SCANNED = 4_000_000;

  /// What is left to ask of one serving group.
  private record Source(int group, Export export) {}

  private final class Build {
    final int group;
    final Store store;
    final Slot base;
    final Deque<Source> sources;
    long loadsThrough;

    Build(int group, Store store, Regrouping regrouping) {
      this.group = group;
      this.store = store;
      base = requireNonNull(regrouping.base());
      sources = sourcesOf(Sharding.indexOf(group), regrouping.target().sharding(), base.snapshot());
      loadsThrough = regrouping.loadsAfter();
    }
  }

  private final ShardContext node;
  private final Host host;
  private final StoreOpener opener;
  private final ReplicaFolders folders;
  private @Nullable Build current;

  /// Whether the folder may have files that no build is using.
  private boolean littered = true;

  ReplicaBuilder(ShardContext node, StoreOpener opener, ReplicaFolders folders) {
    this.node = node;
    this.opener = opener;
    this.folders = folders;
    host = node.host();
  }

  /// Of some groups, the one that is begun or would be next.
  Optional<Integer> next(List<Integer> groups) {
    return current != null && groups.contains(current.group)
        ? Optional.of(current.group)
        : groups.stream().findFirst();
  }

  /// Goes on with a group, and returns its folder once that is whole and synced. After a refusal of
  /// another node, the next call goes on from the same page.
  Optional<Path> step(int group, Regrouping regrouping) throws IOException {
    if (current == null || current.group != group) {
      clear();
      littered = true;
      host.disk().createFolder(folders.building());
      String identity = ReplicaFolders.identity(host.config().clusterId(), group);
      current = new Build(group, opener.open(folders.building(), identity), regrouping);
    }
    Build build = current;
    if (folders.spareBytes() < 0) {
      clear();
      throw new Refusal(Reason.OVERLOADED, "the disk has no room to build a replica");
    }
    boolean exporting = !build.sources.isEmpty();
    if (exporting || build.loadsThrough < build.base.snapshot()) {
      List<byte[]> slices = exporting ? nextPage(build) : nextLoads(build);
      write(build, store -> apply(store, slices));
      return Optional.empty();
    }
    write(
        build,
        store -> {
          store.beginAt(build.base.snapshot(), build.base.era());
          store.flush();
        });
    close();
    return Optional.of(folders.building());
  }

  /// Drops the build in hand, or what an earlier process left of one.
  void clear() throws IOException {
    close();
    if (littered) {
      host.disk().delete(folders.building());
      littered = false;
    }
  }

  private void close() {
    Build ended = current;
    current = null;
    if (ended != null) {
      ended.store.close();
    }
  }

  /// Households come from the groups with the same shards. Details go by a segment's number, so
  /// they come from all whose numbers can leave the same remainder.
  private Deque<Source> sourcesOf(int index, Sharding sharding, long snapshot) {
    GroupSet serving = node.manifest().layout().sets().serving();
    long split = Math.max(1, sharding.groups() / serving.size());
    int records = (int) Math.min(MOST_SCANNED, PAGE_PAIRS * split);
    int common =
        BigInteger.valueOf(serving.size()).gcd(BigInteger.valueOf(sharding.groups())).intValue();
    var sources = new ArrayDeque<Source>();
    for (int old = 0; old < serving.size(); old++) {
      boolean overlaps = sharding.overlaps(index, serving.sharding(), old);
      if (overlaps || old % common == index % common) {
        var start = Export.Cursor.startOf(overlaps ? Export.Stage.ERASURES : Export.Stage.DETAILS);
        sources.add(
            new Source(
                serving.first() + old, new Export(snapshot, sharding, index, records, start)));
      }
    }
    return sources;
  }

  private List<byte[]> nextPage(Build build) {
    Source source = build.sources.getFirst();
    var replicas = new ArrayList<>(node.manifest().replicas(source.group));
    Collections.rotate(replicas, build.group);
    Export.Page page =
        ExportServer.fetch(host, replicas, new ExportServer.Request(source.group, source.export));
    build.sources.removeFirst();
    if (page.next().stage() != Export.Stage.DONE) {
      build.sources.addFirst(new Source(source.group, source.export.from(page.next())));
    }
    return List.of(page.slice());
  }

  private List<byte[]> nextLoads(Build build) {
    LogReader.Stretch next =
        node.log().read(build.group, build.loadsThrough, host.scheduler().after(Duration.ZERO));
    if (next.slices().isEmpty()) {
      return List.of();
    }
    build.loadsThrough = next.last();
    return next.slices().stream()
        .limit(Math.max(0, build.base.snapshot() - next.first().snapshot() + 1))
        .map(ReplicaBuilder::onlyLoads)
        .toList();
  }

  /// The exports have the pairs of the loads that were committed by the base.
  private static byte[] onlyLoads(byte[] slice) {
    return SliceFormat.write(
        SliceFormat.read(slice).stream()
            .flatMap(
                change ->
                    switch (change) {
                      case Change.Pairs pairs when pairs.load() != Change.Pairs.LIVE ->
                          Stream.of(change);
                      case Change.Declare _, Change.Abandon _ -> Stream.of(change);
                      case Change.Commit commit -> Stream.of(new Change.Abandon(commit.load()));
                      default -> Stream.<Change>empty();
                    })
            .toArray(Change[]::new));
  }

  private void apply(Store store, List<byte[]> slices) throws IOException {
    Runnable rest = node.queries().givingWay();
    store.apply(slices.stream().filter(slice -> slice.length > 0).toList());
    if (store.wantsFlush()) {
      store.flush();
    }
    boolean merged;
    do {
      merged = store.compact(store.applied());
    } while (merged);
    rest.run();
  }

  /// A store that has failed may lack the page, which is not fetched again.
  private void write(Build build, IOConsumer<Store> change) throws IOException {
    try {
      change.accept(build.store);
    } catch (IOException | RuntimeException failure) {
      close();
      throw failure;
    }
  }
}
