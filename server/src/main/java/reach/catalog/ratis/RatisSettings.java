package reach.catalog.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.security.TlsConf.CertificatesConf;
import org.apache.ratis.security.TlsConf.PrivateKeyConf;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import reach.cluster.Credentials;
import reach.cluster.NodeConfig;
import reach.runtime.Timing;

/// How Ratis is configured, and why.
final class RatisSettings {
  static final int MAX_ENTRY_BYTES = 4 << 20;

  /// A follower notices a silent leader after one to two of its timeouts. Heartbeats go out at half
  /// the shortest.
  static final int ELECTION_MIN_MILLIS = 400;

  static final int ELECTION_MAX_MILLIS = 600;

  /// Held because the JDK forgets the level of a logger that nothing refers to.
  private static final Logger GRPC_LOG = Logger.getLogger("org.apache.ratis.thirdparty");

  static {
    // Ratis warns of every failed heartbeat. The supervisor logs what an operator needs.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.ratis", "error");
    System.getProperties()
        .putIfAbsent(
            "org.slf4j.simpleLogger.log.org.apache.ratis.server.RaftServer$Division", "off");
    GRPC_LOG.setLevel(Level.SEVERE);
    // Otherwise a port that is briefly taken ends the process, with all its other roles.
    Thread.UncaughtExceptionHandler node = Thread.getDefaultUncaughtExceptionHandler();
    ExitUtils.disableSystemExit();
    // That call also put in Ratis's own handler, which now only logs. An Error, such as a broken
    // invariant, must still stop the node.
    Thread.UncaughtExceptionHandler ratis = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) ->
            (failure instanceof Error && node != null ? node : ratis)
                .uncaughtException(thread, failure));
  }

  private RatisSettings() {}

  static RaftGroupId groupId(String clusterId) {
    return RaftGroupId.valueOf(UUID.nameUUIDFromBytes(clusterId.getBytes(UTF_8)));
  }

  static Parameters parameters(NodeConfig config, FilteredRpc.Hooks hooks) throws IOException {
    Credentials own = Credentials.ofNode(config.secrets());
    Parameters parameters = new Parameters();
    GrpcConfigKeys.TLS.setConf(
        parameters,
        GrpcTlsConfig.newBuilder()
            .setTrustCertificates(new CertificatesConf(Credentials.authorities(config.secrets())))
            .setKeyCertificates(new CertificatesConf(own.chain()))
            .setPrivateKey(new PrivateKeyConf(own.key()))
            .setMutualTls(true)
            .build());
    parameters.put(FilteredRpc.HOOKS, hooks, FilteredRpc.Hooks.class);
    return parameters;
  }

  static RaftProperties properties(NodeConfig config, Path raftDir) {
    RaftProperties p = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(p, List.of(raftDir.toFile()));
    network(p, config);
    elections(p);
    log(p);
    return p;
  }

  private static void network(RaftProperties p, NodeConfig config) {
    RaftConfigKeys.Rpc.setType(p, new FilteredRpc());
    GrpcConfigKeys.Server.setHost(p, config.bind());
    GrpcConfigKeys.Server.setPort(p, config.self().raft().port());
    // On a connection of their own, heartbeats keep a leader in office whose entries are stuck.
    GrpcConfigKeys.Server.setHeartbeatChannel(p, false);
    Log.Appender.setWaitTimeMin(p, TimeDuration.ZERO);
    // By default a leader retries a follower every 5 s, so one that returns would wait that long.
    Log.Appender.setRetryPolicy(p, "1ms,10, 100ms," + Integer.MAX_VALUE / 2);
    // Every request has a new id, so a cached reply is never asked for.
    RaftServerConfigKeys.RetryCache.setExpiryTime(p, millis(1000));
  }

  private static void elections(RaftProperties p) {
    Rpc.setTimeoutMin(p, millis(ELECTION_MIN_MILLIS));
    Rpc.setTimeoutMax(p, millis(ELECTION_MAX_MILLIS));
    // A deposed leader may have the only log that can win, and by default waits 10 s to stand.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(p, millis(1000));
    // By default a voter that joins may be given up after under a second of silence.
    RaftServerConfigKeys.setStagingTimeout(p, millis(Timing.ATTEMPT_TIMEOUT.toMillis()));
    // A pause loses nothing, while closing would send the voter back through recovery.
    RaftServerConfigKeys.setCloseThreshold(p, TimeDuration.valueOf(365, TimeUnit.DAYS));
  }

  private static void log(RaftProperties p) {
    // Ratis's own queue of appends takes a new leader's entry for an old one at the same index, and
    // never recovers from a failure. The message filter has an AppendSerializer instead.
    Log.setAppendEntriesComposeEnabled(p, false);
    // Saves a write for each commit. It guards only against empty disks, which recovery covers.
    Log.setLogMetadataEnabled(p, false);
    Log.Appender.setBufferByteLimit(p, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
    Log.setWriteBufferSize(p, SizeInBytes.valueOf(MAX_ENTRY_BYTES + 8));
    Log.setSegmentSizeMax(p, SizeInBytes.valueOf("8MB"));
    Log.setPreallocatedSize(p, SizeInBytes.valueOf("1MB"));
    Log.setSegmentCacheNumMax(p, 2);
    Log.setSegmentCacheSizeMax(p, SizeInBytes.valueOf("32MB"));
    // A dead voter must not pin the log. One that falls behind it fetches what it lacks.
    Log.setPurgeUptoSnapshotIndex(p, true);
    Log.setPurgeGap(p, 1);
    Log.Appender.setInstallSnapshotEnabled(p, false);
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
