package reach.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.cluster.NodeConfig;
import reach.manifest.BlockId;
import reach.manifest.GroupSets;
import reach.manifest.client.ManifestClient;
import reach.runtime.DiskProbe;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.SystemDisk;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.runtime.Workers;
import reach.sketch.Sharding;
import reach.wire.FormatLevel;

/// The log role: stores blocks for gateways, serves them to other log nodes, and serves their
/// slices to shards.
public final class LogNode implements AutoCloseable {
  static final String PUT = "log.put";

  /// Only for spools, so only from format level 9.
  static final String PUT_IN_RESERVE = "log.put-in-reserve";

  private static final int SLOWEST_BYTES_PER_MILLI = 25_000;

  /// What a log node tells the controller.
  ///
  /// @param auditedEpoch the manifest's epoch when its files were last compared with it
  /// @param missing the blocks that it should keep and lacks a sound copy of
  /// @param lacking the snapshots of those blocks, as far as its last audit has listed them
  /// @param spareBytes how much more its disk could take at that audit; absent below level 9
  public record Report(
      long auditedEpoch,
      int missing,
      Set<Long> lacking,
      long bytes,
      boolean diskFailing,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long spareBytes) {
    /// With no word of its room.
    public Report(
        long auditedEpoch, int missing, Set<Long> lacking, long bytes, boolean diskFailing) {
      this(auditedEpoch, missing, lacking, bytes, diskFailing, null);
    }

    /// A report that lists none of the missing blocks.
    public Report(long auditedEpoch, int missing, long bytes, boolean diskFailing) {
      this(auditedEpoch, missing, Set.of(), bytes, diskFailing);
    }
  }

  private final ManifestClient manifest;
  private final BlockFiles files;
  private final BlockAuditor auditor;
  private final Loop auditing;
  private final TailFollower following;
  private final DiskProbe probe;

  private LogNode(Host host, ManifestClient manifest) {
    this.manifest = manifest;
    Sharding founding = host.config().sharding();
    files = new BlockFiles(host.disk(), host.config().data(), founding.groups());
    var cutter = new BlockCutter(files, founding);
    var fetcher = new BlockFetcher(host, manifest);
    auditor = new BlockAuditor(host, manifest, files, fetcher);
    auditing = new Loop(host.scheduler(), "block-auditor");
    // Separate pools, because serving a shard waits for reads on other log nodes.
    var writers = new Workers(host.scheduler(), "log-write", 8, 64);
    var readers = new Workers(host.scheduler(), "log-read", 4, 1_024);
    var readersForNewSet = new Workers(host.scheduler(), "log-read-new", 2, 1_024);
    var tail = new TailCache(host.scheduler(), manifest);
    var bands = new BandReader(host, cutter, fetcher);
    var slices = new SliceServer(host, manifest, tail, bands);
    var spools = new SpoolWriter(host, manifest, bands);
    var spooler = new Workers(host.scheduler(), "log-spool", 1, 1);
    probe = DiskProbe.start(host, "log");
    following = TailFollower.start(host, manifest, tail);
    servePut(host, PUT, writers, files::put);
    servePut(host, PUT_IN_RESERVE, writers, files::putInReserve);
    host.transport()
        .serve(
            SliceRead.METHOD,
            (request, deadline) -> {
              SliceRead read = SliceRead.fromBytes(request, founding);
              return (isForNewSet(read) ? readersForNewSet : readers)
                  .call(() -> read.answer(cutter), deadline);
            });
    host.transport()
        .serve(
            BlockFetcher.COPY,
            (id, deadline) ->
                readers.call(() -> files.whole(Versioned.read(id, BlockId.class)), deadline));
    host.transport()
        .serve(
            LogReader.METHOD,
            (message, deadline) -> {
              var request = Versioned.read(message, LogReader.Request.class);
              return slices.follow(request, deadline);
            });
    host.transport()
        .serve(
            SpoolOrder.METHOD,
            (message, deadline) ->
                spooler.call(
                    () -> {
                      spools.write(Versioned.read(message, SpoolOrder.class), deadline);
                      return new byte[0];
                    },
                    deadline));
  }

  private boolean isForNewSet(SliceRead read) {
    GroupSets sets = manifest.layout().sets();
    return sets.regrouping() != null && read.groups() == sets.regrouping().target().size();
  }

  public static LogNode start(Host host, ManifestClient manifest) {
    var node = new LogNode(host, manifest);
    Gauge.builder("reach.log.bytes", node.files, BlockFiles::bytes).register(host.meters());
    node.auditing.start(node.auditor::step);
    return node;
  }

  /// Reads back every block in a node's data folder, changing nothing. Refuses as `DAMAGED` at the
  /// first that fails.
  public static void verify(NodeConfig config) throws IOException {
    var files = new BlockFiles(new SystemDisk(), config.data(), config.sharding().groups());
    files.list().forEach(files::verify);
  }

  /// How long a healthy log node may take to move this many bytes.
  static Duration hedgeDelay(long bytes) {
    return Timing.DISK_HEDGE_DELAY.plusMillis(bytes / SLOWEST_BYTES_PER_MILLI);
  }

  /// An earlier process on this node may have promised to take no block from before some time; see
  /// [#oldestBlockMillis]. The catalog's present time bars at least those blocks.
  private void learnCatalogTime(Deadline deadline) {
    files.refuseBefore(manifest.progressSinceStart(deadline).barredBeforeMillis());
  }

  private void servePut(Host host, String method, Workers writers, IOConsumer<byte[]> put) {
    host.transport()
        .serve(
            method,
            (block, deadline) -> {
              learnCatalogTime(deadline);
              return writers.call(
                  () -> {
                    put.accept(block);
                    return new byte[0];
                  },
                  deadline);
            });
  }

  public Report report() {
    BlockAuditor.Findings findings = auditor.findings();
    int missing = Math.max(findings.missing(), files.hasDamage() ? 1 : 0);
    return new Report(
        findings.epoch(),
        missing,
        findings.lacking(),
        files.bytes(),
        probe.isFailing(),
        FormatLevel.current() >= FormatLevel.THIRD ? auditor.spareBytes() : null);
  }

  /// This node has no file of a block that was born before this catalog time, and will take none.
  public long oldestBlockMillis() {
    return auditor.oldestMillis();
  }

  /// Compares the files with the manifest now, rather than at the next turn.
  public void auditSoon() {
    auditing.wake();
  }

  @Override
  public void close() {
    following.close();
    auditing.close();
    probe.close();
  }
}
