package reach.shard;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.apache.commons.io.function.IOFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.runtime.Workers;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.Donors;
import reach.store.details.DetailMender;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Mends a damaged replica from what is sound in it and in the group's other folders, when no node
/// that answers has a whole one to copy.
final class Salvage {
  private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);
  private static final String LACKS = "shard.lacks";
  private static final String FRAME = "shard.frame";
  private static final String DAMAGED_FRAME = "shard.damaged-frame";
  private static final String PARTS = "shard.parts";
  private static final String LOGGED = "shard.logged";
  private static final String DAYS = "shard.days";
  private static final String OUTLINE = "shard.outline";
  private static final String PAIRS = "shard.pairs";
  private static final String DETAILS = "shard.details";
  private static final String KNOWS = "shard.knows";
  private static final String HOUSEHOLDS = "shard.households";
  private static final String ROSTER = "shard.roster";
  private static final String GUESSED_PAIRS = "shard.guessed-pairs";
  private static final String STAGED = "shard.staged";
  private static final String HAS_FOLDER = "shard.has-folder";

  /// For a call that may read a copy's tables, or all the parts of a snapshot.
  private static final Duration READING_TIMEOUT = Duration.ofMinutes(2);

  /// A reply has this many bytes of a log, and the rest of a frame.
  private static final int REPLY_BYTES = 4 << 20;

  /// Parts come in one reply, from nodes whose heaps are small.
  private static final int MOST_PARTS_BYTES = 16 << 20;

  /// A try reads the whole replica, and is seldom worth repeating with the same peers.
  private static final Duration REST = Duration.ofMinutes(10);

  /// A search for folders calls every shard node.
  private static final Duration SEARCH_PERIOD = Duration.ofSeconds(20);

  private record Search(List<Member> found, Deadline stale) {}

  record Lacks(int group) {}

  record Frame(int group, Donors.Wanted wanted) {}

  record Logged(int group, Donors.Stretch stretch) {}

  record BorrowDays(int group, Donors.WantedDays lost) {}

  record Outline(int group, long snapshot, boolean damagedToo) {}

  record Borrow(int group, Donors.Lost lost) {}

  record Knows(int group, long position, int placement) {}

  record BorrowHouseholds(int group, Donors.Buckets wanted) {}

  record BorrowRoster(int group, long era, Donors.Buckets wanted) {}

  record BorrowLoad(int group, Donors.WantedLoad lost) {}

  record Details(int group, DetailMender.Wanted wanted) {}

  /// @param reopened whether it found the replica sound. Damage may follow, so one more try does
  ///   not wait.
  private record Try(List<Member> peers, Deadline restsUntil, boolean reopened) {}

  private final Host host;
  private final IntFunction<String> describe;
  private final StoreOpener opener;
  private final ReplicaFolders folders;

  /// By group, the last try if it mended nothing.
  private final Map<Integer, Try> failed = new HashMap<>();

  private final Map<Integer, Search> searches = new HashMap<>();
  private final Supplier<List<Member>> shardNodes;

  /// @param shardNodes with those that are drained
  Salvage(
      Host host,
      StoreOpener opener,
      ReplicaFolders folders,
      Supplier<List<Member>> shardNodes,
      IntFunction<String> describe) {
    this.describe = describe;
    this.shardNodes = shardNodes;
    this.host = host;
    this.opener = opener;
    this.folders = folders;
  }

  /// @param lacks whether this node has found that it has no whole replica of a group
  void serve(IntPredicate lacks) {
    var worker = new Workers(host.scheduler(), "shard-salvage", 1, 16);
    host.transport()
        .serve(
            LACKS,
            (request, _) ->
                Versioned.write(lacks.test(Versioned.read(request, Lacks.class).group)));
    serve(FRAME, Frame.class, this::give, worker);
    serve(DAMAGED_FRAME, Frame.class, this::giveDamaged, worker);
    serve(LOGGED, Logged.class, this::give, worker);
    serve(PARTS, Logged.class, this::giveParts, worker);
    serve(DAYS, BorrowDays.class, this::give, worker);
    serve(OUTLINE, Outline.class, this::give, worker);
    serve(PAIRS, Borrow.class, this::give, worker);
    serve(KNOWS, Knows.class, this::give, worker);
    serve(HOUSEHOLDS, BorrowHouseholds.class, this::give, worker);
    serve(ROSTER, BorrowRoster.class, this::give, worker);
    serve(GUESSED_PAIRS, Borrow.class, this::giveGuessed, worker);
    serve(STAGED, BorrowLoad.class, this::give, worker);
    serve(
        HAS_FOLDER,
        Lacks.class,
        request -> Versioned.write(folders.current().containsKey(request.group)),
        worker);
    serve(DETAILS, Details.class, this::give, worker);
  }

  private <T> void serve(
      String method, Class<T> type, IOFunction<T, byte[]> answer, Workers worker) {
    host.transport()
        .serve(
            method,
            (request, deadline) ->
                worker.call(() -> answer.apply(Versioned.read(request, type)), deadline));
  }

  private byte[] giveDamaged(Frame request) throws IOException {
    Path folder = folders.current().get(request.group);
    return folder == null
        ? new byte[0]
        : opener.findDamagedFrame(folder, request.wanted).orElse(new byte[0]);
  }

  private byte[] giveGuessed(Borrow request) throws IOException {
    return Optional.ofNullable(folders.current().get(request.group))
        .flatMap(folder -> opener.guessedPairs(folder, identity(request.group), request.lost))
        .map(Donors.Pairs::toBytes)
        .orElse(new byte[0]);
  }

  private byte[] giveParts(Logged request) throws IOException {
    var out = new WireWriter();
    Path folder = folders.current().get(request.group);
    if (folder != null) {
      opener.parts(folder, identity(request.group), request.stretch).forEach(out::writeBytes);
    }
    return out.toBytes();
  }

  private byte[] give(Outline request) throws IOException {
    Path folder = folders.current().get(request.group);
    return folder == null
        ? new byte[0]
        : opener
            .outline(folder, identity(request.group), request.snapshot, request.damagedToo)
            .orElse(new byte[0]);
  }

  private byte[] give(BorrowDays request) throws IOException {
    return Optional.ofNullable(folders.current().get(request.group))
        .flatMap(folder -> opener.days(folder, identity(request.group), request.lost))
        .map(Versioned::write)
        .orElse(new byte[0]);
  }

  private byte[] give(Borrow request) throws IOException {
    return Optional.ofNullable(folders.current().get(request.group))
        .flatMap(folder -> opener.pairs(folder, identity(request.group), request.lost))
        .map(Donors.Pairs::toBytes)
        .orElse(new byte[0]);
  }

  private byte[] give(BorrowHouseholds request) throws IOException {
    Path folder = folders.current().get(request.group);
    return folder == null
        ? new byte[0]
        : Versioned.write(opener.households(folder, identity(request.group), request.wanted));
  }

  private byte[] give(BorrowRoster request) throws IOException {
    String identity = identity(request.group);
    return Optional.ofNullable(folders.current().get(request.group))
        .flatMap(folder -> opener.roster(folder, identity, request.era, request.wanted))
        .map(Versioned::write)
        .orElse(new byte[0]);
  }

  private byte[] give(BorrowLoad request) throws IOException {
    return Optional.ofNullable(folders.current().get(request.group))
        .flatMap(folder -> opener.staged(folder, identity(request.group), request.lost))
        .map(Versioned::write)
        .orElse(new byte[0]);
  }

  private byte[] give(Details request) throws IOException {
    return Optional.ofNullable(folders.current().get(request.group))
        .flatMap(folder -> opener.details(folder, identity(request.group), request.wanted))
        .orElse(new byte[0]);
  }

  private byte[] give(Knows request) throws IOException {
    Path folder = folders.current().get(request.group);
    var household = new Household(request.position, request.placement);
    return Versioned.write(folder != null && opener.knows(folder, household));
  }

  private String identity(int group) {
    return ReplicaFolders.identity(host.config().clusterId(), group);
  }

  /// Each frame's snapshot and content.
  private byte[] give(Logged request) throws IOException {
    var out = new WireWriter();
    Path folder = folders.current().get(request.group);
    if (folder != null) {
      opener
          .logged(folder, request.stretch)
          .forEach(
              (snapshot, content) -> {
                out.writeVarint(snapshot);
                out.writeBytes(content);
              });
    }
    return out.toBytes();
  }

  /// No frame is empty, so an empty reply stands for none.
  private byte[] give(Frame request) throws IOException {
    Path folder = folders.current().get(request.group);
    return folder == null
        ? new byte[0]
        : opener.findFrame(folder, request.wanted).orElse(new byte[0]);
  }

  /// Says whether the folder is worth opening again. For one thread.
  ///
  /// @param peers the group's other holders
  boolean mend(int group, Path folder, List<Member> peers) throws IOException {
    List<Member> lacking = new ArrayList<>();
    for (Member peer : peers) {
      try {
        byte[] reply = ask(peer, LACKS, new Lacks(group), Timing.BRIEF_TIMEOUT);
        if (!Versioned.read(reply, Boolean.class)) {
          return false;
        }
        lacking.add(peer);
      } catch (Refusal _) {
        // It may never return, so mending goes on without it.
      }
    }
    boolean allAnswered = lacking.size() == peers.size();
    Search search = searches.get(group);
    if (search == null || search.stale.passed()) {
      search = new Search(leftBehind(group, peers), host.scheduler().after(SEARCH_PERIOD));
      searches.put(group, search);
    }
    search.found.stream().filter(node -> !peers.contains(node)).forEach(lacking::add);
    Optional<Try> recent =
        Optional.ofNullable(failed.get(group))
            .filter(last -> last.peers.containsAll(lacking) && !last.restsUntil.passed());
    if (recent.isPresent() && !recent.get().reopened) {
      return false;
    }
    var donors = new Peers(group, List.copyOf(lacking), allAnswered);
    String shards = describe.apply(group);
    boolean sound = false;
    try {
      if (opener.mend(folder, identity(group), donors)) {
        LOG.warn("Mended the replica of {}, as no whole one was to be had", shards);
        failed.remove(group);
        return true;
      }
      // A fault of the disk has passed, or an earlier try failed after its last write.
      // One that is back so soon may be too old to open.
      sound = recent.isEmpty() && opener.isSound(folder, identity(group));
      if (sound) {
        LOG.warn("The replica of {} has no damage now, and will be opened again", shards);
      }
    } catch (Refusal unable) {
      LOG.warn("The replica of {} cannot be mended: {}", shards, unable.detail());
    }
    Deadline restsUntil = recent.map(Try::restsUntil).orElse(host.scheduler().after(REST));
    failed.put(group, new Try(donors.answering, restsUntil, sound));
    return sound;
  }

  /// The nodes that have a folder of the group and are no holders, as after a move.
  private List<Member> leftBehind(int group, List<Member> holders) {
    Deadline deadline = host.scheduler().after(Timing.BRIEF_TIMEOUT);
    byte[] request = Versioned.write(new Lacks(group));
    Map<Member, CompletableFuture<byte[]>> replies = new LinkedHashMap<>();
    for (Member node : shardNodes.get()) {
      if (!holders.contains(node) && !node.name().equals(host.name())) {
        replies.put(node, host.transport().call(node.rpc(), HAS_FOLDER, request, deadline));
      }
    }
    List<Member> found = new ArrayList<>();
    replies.forEach(
        (node, reply) -> {
          try {
            if (Versioned.read(host.scheduler().get(reply, deadline, node.name()), Boolean.class)) {
              found.add(node);
            }
          } catch (Refusal _) {
            // It is asked again at the next search.
          }
        });
    return found;
  }

  private byte[] ask(Member peer, String method, Object request, Duration timeout) {
    Deadline deadline = host.scheduler().afterStall(timeout);
    var reply = host.transport().call(peer.rpc(), method, Versioned.write(request), deadline);
    return host.scheduler().get(reply, deadline, peer.name());
  }

  private final class Peers implements Donors {
    private final int group;
    private final List<Member> answering;
    private boolean allAnswered;

    Peers(int group, List<Member> answering, boolean allAnswered) {
      this.group = group;
      this.answering = new ArrayList<>(answering);
      this.allAnswered = allAnswered;
    }

    @Override
    public Optional<byte[]> find(Wanted wanted) {
      for (Member peer : List.copyOf(answering)) {
        try {
          byte[] content = ask(peer, FRAME, new Frame(group, wanted), Timing.LONG_TIMEOUT);
          if (content.length == wanted.length()) {
            return Optional.of(content);
          }
        } catch (Refusal _) {
          answering.remove(peer);
          allAnswered = false;
        }
      }
      return Optional.empty();
    }

    @Override
    public List<NavigableMap<Long, byte[]>> logged(Stretch stretch) {
      return fromEach(peer -> loggedAt(peer, stretch));
    }

    @Override
    public List<byte[]> findDamaged(Wanted wanted) {
      return replies(DAMAGED_FRAME, new Frame(group, wanted));
    }

    @Override
    public List<List<byte[]>> parts(Stretch stretch) {
      var bounded =
          new Stretch(
              stretch.after(), stretch.before(), Math.min(stretch.bytes(), MOST_PARTS_BYTES));
      List<List<byte[]>> copies = new ArrayList<>();
      for (byte[] reply : replies(PARTS, new Logged(group, bounded))) {
        List<byte[]> parts = new ArrayList<>();
        for (var in = new WireReader(reply); in.hasMore(); ) {
          parts.add(in.readBytes());
        }
        copies.add(parts);
      }
      return copies;
    }

    @Override
    public List<byte[]> outlines(long snapshot, boolean damagedToo) {
      return replies(OUTLINE, new Outline(group, snapshot, damagedToo));
    }

    @Override
    public List<GivenDays> days(WantedDays lost) {
      return replies(DAYS, new BorrowDays(group, lost)).stream()
          .map(reply -> Versioned.read(reply, GivenDays.class))
          .toList();
    }

    @Override
    public List<Donors.Pairs> pairs(Lost lost) {
      return replies(PAIRS, new Borrow(group, lost)).stream().map(Donors.Pairs::fromBytes).toList();
    }

    @Override
    public List<byte[]> details(DetailMender.Wanted wanted) {
      return replies(DETAILS, new Details(group, wanted));
    }

    @Override
    public List<Staged> staged(WantedLoad lost) {
      return replies(STAGED, new BorrowLoad(group, lost)).stream()
          .map(reply -> Versioned.read(reply, Staged.class))
          .toList();
    }

    @Override
    public List<Households> households(Buckets wanted) {
      return replies(HOUSEHOLDS, new BorrowHouseholds(group, wanted)).stream()
          .map(reply -> Versioned.read(reply, Households.class))
          .toList();
    }

    @Override
    public List<Roster> rosters(long era, Buckets wanted) {
      return replies(ROSTER, new BorrowRoster(group, era, wanted)).stream()
          .map(reply -> Versioned.read(reply, Roster.class))
          .toList();
    }

    @Override
    public List<Donors.Pairs> guessedPairs(Lost lost) {
      return replies(GUESSED_PAIRS, new Borrow(group, lost)).stream()
          .map(Donors.Pairs::fromBytes)
          .toList();
    }

    @Override
    public boolean know(Household household) {
      return replies(KNOWS, new Knows(group, household.position(), household.placement())).stream()
          .anyMatch(reply -> Versioned.read(reply, Boolean.class));
    }

    /// Of those that have something to give.
    private List<byte[]> replies(String method, Object request) {
      return fromEach(peer -> ask(peer, method, request, READING_TIMEOUT)).stream()
          .filter(reply -> reply.length > 0)
          .toList();
    }

    private <T> List<T> fromEach(Function<Member, T> call) {
      List<T> offers = new ArrayList<>();
      for (Member peer : List.copyOf(answering)) {
        try {
          offers.add(call.apply(peer));
        } catch (Refusal _) {
          answering.remove(peer);
          allAnswered = false;
        }
      }
      return offers;
    }

    private NavigableMap<Long, byte[]> loggedAt(Member peer, Stretch stretch) {
      var frames = new TreeMap<Long, byte[]>();
      for (long left = stretch.bytes(); left > 0; ) {
        long after = frames.isEmpty() ? stretch.after() : frames.lastKey();
        var page = new Stretch(after, stretch.before(), Math.min(left, REPLY_BYTES));
        var in = new WireReader(ask(peer, LOGGED, new Logged(group, page), Timing.LONG_TIMEOUT));
        if (!in.hasMore()) {
          break;
        }
        while (in.hasMore()) {
          frames.put(in.readVarint(), in.readBytes());
          left -= frames.lastEntry().getValue().length;
        }
      }
      return frames;
    }

    @Override
    public boolean allAreLost() {
      return allAnswered;
    }
  }
}
