package reach.sim;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.control.Controller;
import reach.control.OtherRoles;
import reach.log.BlockWriter;
import reach.manifest.client.ManifestClient;
import reach.manifest.machine.ManifestMachine;
import reach.names.NameLookup;
import reach.node.StorageRoles;
import reach.runtime.Disk;
import reach.runtime.Host;
import reach.shard.ReplicaFolders;
import reach.shard.StoreOpener;
import reach.store.Scrub;
import reach.store.Store;

/// One machine: a disk, and the process that is running on it, if any.
final class SimNode {
  static final Path DATA = Path.of("/data");
  static final Path LOG = DATA.resolve("log");
  static final Path SHARDS = DATA.resolve("shards");

  private final World world;
  private final Cluster cluster;
  private final NodeConfig config;
  final Member member;
  final Volume volume = new Volume();

  /// The files that a fault, and not the node, has removed or changed.
  final Set<Path> harmedFiles = new HashSet<>();

  /// The replicas' folders in which every merge fails.
  final Set<Path> unmergeable = new HashSet<>();

  /// What each of its stores keeps in the heap, or would if it were open.
  long householdsOnDisk;

  /// The pairs that the next store to be opened claims to have kept past their day.
  long undatedPairs;

  /// Those that every store which it opens has in one segment.
  long overduePairs;

  boolean compares = true;

  /// Whether every replica that it opens has days.
  boolean dated;

  /// How often its stores have offered their files for a copy.
  int offers;

  /// Those of them that were of a copy with undated pairs.
  int harmedOffers;

  boolean givesDigests = true;

  /// The loads that its stores claim to have, until they forgo them.
  final Set<Long> loads = new TreeSet<>();

  /// The replicas' folders that a newer build has written.
  final Set<Path> newerFormat = new HashSet<>();

  /// Whether opening any replica meets a fault of the disk.
  boolean cannotOpenReplicas;

  /// Whether its gateway has found the disk full.
  boolean noRoomForNames;

  /// How many households each snapshot takes in the heap of each replica.
  long householdsPerSnapshot;

  /// How long each replica takes to apply a byte of a slice.
  Duration applyTimePerByte = Duration.ZERO;

  /// How long each replica takes to open.
  Duration openTime = Duration.ZERO;

  SimProcess process;
  Host host;
  ManifestClient manifest;
  StorageRoles roles;
  BlockWriter writer;
  SimSolver solver;
  ManifestMachine machine;
  long leadsUntilNanos;
  long diedAtNanos;

  /// Whether the disk has been harmed since the process last started.
  boolean harmedSinceStart;

  /// Whether the disk has been harmed since the catalog last heard that the node had started.
  boolean harmUnannounced;

  SimNode(World world, Cluster cluster, NodeConfig config) {
    this.world = world;
    this.cluster = cluster;
    this.config = config;
    member = config.self();
  }

  boolean isAlive() {
    return process != null && process.isAlive();
  }

  boolean isRunning() {
    return process != null && process.isRunning();
  }

  void start() {
    world.note(this + " starts");
    var booted = new SimProcess(world);
    process = booted;
    harmedSinceStart = false;
    var transport = cluster.network.attach(member.name(), member.domain(), booted);
    var disk =
        cluster.bug.disk(
            volume,
            () -> {
              booted.pause(world.upToMillis(world.chance(0.02) ? 80 : 2));
              while (volume.hung) {
                booted.pause(Duration.ofSeconds(1));
              }
            },
            path -> cluster.deleting(this, path));
    host = new Host(config, transport, new CompositeMeterRegistry(), booted, disk);
    manifest =
        new ManifestClient(config, cluster.raft.client(host), host.hedger(), (_, _, _) -> {});
    manifest.serveNewestMarked(transport);
    roles =
        StorageRoles.start(
            host,
            manifest,
            sized(
                (folder, identity) -> {
                  if (newerFormat.contains(folder)) {
                    throw new Refusal(
                        Reason.MISMATCH, "it has format version 2; this build reads 1");
                  }
                  if (cannotOpenReplicas) {
                    throw new IOException("Input/output error");
                  }
                  if (openTime.isPositive()) {
                    booted.pause(openTime);
                  }
                  FakeStore store =
                      cluster.pairs == null
                          ? cluster.bug.store(disk, folder, identity)
                          : new PairStore(disk, folder, identity);
                  store.mergesFail = () -> unmergeable.contains(folder);
                  store.loads = loads;
                  store.givesDigests = () -> givesDigests;
                  store.pinning =
                      () -> {
                        offers++;
                        harmedOffers += store.undatedPairs == 0 ? 0 : 1;
                      };
                  store.undatedPairs = undatedPairs;
                  store.overduePairs = overduePairs;
                  store.compares = compares;
                  store.dated = dated;
                  undatedPairs = 0;
                  store.householdsPerSlice = () -> householdsPerSnapshot;
                  store.householdsOnDisk = () -> householdsOnDisk;
                  store.applying =
                      bytes -> {
                        if (applyTimePerByte.isPositive()) {
                          booted.pause(applyTimePerByte.multipliedBy(bytes));
                        }
                      };
                  return store;
                }),
            new OtherRoles() {
              @Override
              public boolean ready() {
                return true;
              }

              @Override
              public boolean diskIsFull() {
                return noRoomForNames;
              }
            });
    if (member.has(Role.CATALOG)) {
      machine = new ManifestMachine(config);
      leadsUntilNanos = 0;
      cluster.raft.serve(this, host);
      Controller.start(host, manifest, machine, () -> world.nanos() < leadsUntilNanos, List::of);
    }
    if (member.has(Role.GATEWAY)) {
      NameLookup.serve(host, segment -> "segment " + segment);
      writer = new BlockWriter(host, manifest);
      if (cluster.pairs == null) {
        solver = new SimSolver(cluster, this);
        cluster.clients.startOn(this);
      } else {
        solver = null;
        cluster.pairs.startOn(this);
      }
    }
  }

  /// Ends the process; unsynced writes survive.
  void kill() {
    if (isAlive()) {
      world.note(this + " is killed");
      diedAtNanos = world.nanos();
      process.kill();
    }
  }

  void losePower() {
    kill();
    world.note(this + " loses power");
    volume.losePower(world.random);
  }

  /// Kills the node and gives it another disk, such as an empty one or a backup.
  void replaceDisk(Volume other) {
    kill();
    harm("gets another disk", List.copyOf(volume.files(DATA).keySet()));
    volume.root = other.root;
  }

  /// Flips a bit in a file, or cuts it short.
  void corrupt(Path path) {
    harm("has " + path + " corrupted", List.of(path));
    var file = (Volume.File) volume.find(path);
    byte[] bytes = file.bytes.clone();
    if (bytes.length > 0) {
      int at = world.random.nextInt(bytes.length);
      bytes[at] ^= (byte) (1 << world.random.nextInt(8));
      overwrite(file, world.chance(0.3) ? Arrays.copyOf(bytes, at) : bytes);
    }
  }

  /// Damages a file that is not empty, and leaves its length alone.
  void flipBit(Path path) {
    harm("has a bit of " + path + " flipped", List.of(path));
    var file = (Volume.File) volume.find(path);
    byte[] bytes = file.bytes.clone();
    bytes[0] ^= 1;
    overwrite(file, bytes);
  }

  /// Exchanges the contents of two valid files.
  void swap(Path first, Path second) {
    harm("has " + first + " swapped with " + second, List.of(first, second));
    var one = (Volume.File) volume.find(first);
    var other = (Volume.File) volume.find(second);
    byte[] bytes = one.bytes;
    overwrite(one, other.bytes);
    overwrite(other, bytes);
  }

  private static void overwrite(Volume.File file, byte[] bytes) {
    file.corrupted = true;
    boolean wasSynced = file.synced == file.bytes.length;
    file.bytes = bytes;
    file.synced = wasSynced ? bytes.length : Math.min(file.synced, bytes.length);
  }

  private void harm(String what, List<Path> files) {
    world.note(this + " " + what);
    harmedFiles.addAll(files);
    harmedSinceStart = true;
    harmUnannounced = true;
  }

  /// The snapshot at which a group's replica would open after a power loss, or -1.
  long durableSnapshot(int group) {
    var disk = SimDisk.inspecting(volume.durablePart());
    try {
      Path folder = new ReplicaFolders(disk, DATA).current().get(group);
      String identity = ReplicaFolders.identity(config.clusterId(), group);
      return folder == null ? -1 : new FakeStore(disk, folder, identity).flushed();
    } catch (IOException | Refusal damaged) {
      return -1;
    }
  }

  @Override
  public String toString() {
    return member.name();
  }

  private StoreOpener sized(StoreOpener opener) {
    return new StoreOpener() {
      @Override
      public Store open(Path folder, String identity) throws IOException {
        return opener.open(folder, identity);
      }

      @Override
      public FileChecks checks(Path folder, String identity, List<String> names) {
        Disk disk = host.disk();
        return name ->
            () -> {
              var _ = FakeStore.read(disk, folder.resolve(name), identity);
              return Scrub.Stage.DONE;
            };
      }

      @Override
      public boolean neverChanges(Path file) {
        return true;
      }

      @Override
      public long householdsIn(Path folder, String identity, long room) {
        return householdsOnDisk;
      }
    };
  }
}
