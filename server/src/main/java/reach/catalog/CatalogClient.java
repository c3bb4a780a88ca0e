package reach.catalog;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.catalog.CatalogProtocol.CommitReply;
import reach.catalog.CatalogProtocol.Entry;
import reach.catalog.CatalogProtocol.Kind;
import reach.cluster.Member;
import reach.runtime.Hedger;
import reach.runtime.Hedger.Reply;

/// Reaches the catalog through its voters, from any node.
public final class CatalogClient implements Catalog {
  /// Replies of this size mean a bulk load. Names are then read from followers, which is no slower,
  /// because each commit's news reaches them with the next entry.
  private static final int BULK_BYTES = 64 << 10;

  private final Supplier<List<Member>> known;
  private final Hedger hedger;

  /// A place in the list of voters, and only a hint, since that list can change.
  private volatile int leader;

  /// The voter that serves this client's names in bulk. Clients start at random ones, to spread the
  /// load.
  private volatile int reader;

  /// The size of recent replies with names. It rises at once and falls slowly.
  private volatile int replyBytes;

  /// @param known the voters as last heard; it must not block
  public CatalogClient(Supplier<List<Member>> known, Hedger hedger) {
    this.known = known;
    this.hedger = hedger;
    reader = ThreadLocalRandom.current().nextInt(known.get().size());
  }

  @Override
  public byte[] submit(byte[] command, Deadline deadline) {
    return submitAll(List.of(command), deadline).results().getFirst();
  }

  /// As [#submit], for any number of commands.
  public CommitResult submitAll(List<byte[]> commands, Deadline deadline) {
    CatalogProtocol.checkSizes(commands);
    return CommitResult.fromBytes(
        commit(new Entry(Kind.COMMANDS, CatalogProtocol.encodeList(commands)), deadline));
  }

  @Override
  public long appendNames(byte[] entry, Deadline deadline) {
    CatalogProtocol.checkNames(entry);
    return CatalogProtocol.decodeNumber(commit(new Entry(Kind.NAMES, entry), deadline));
  }

  @Override
  public long nameLogLength(Deadline deadline) {
    return submitAll(List.of(), deadline).nameLogLength();
  }

  @Override
  public List<byte[]> readNames(long from, Deadline deadline) {
    return readNames(from, Duration.ZERO, deadline);
  }

  /// The same as a long poll: the leader waits up to `hold` for an entry if it has none.
  public List<byte[]> readNames(long from, Duration hold, Deadline deadline) {
    List<Member> voters = known.get();
    int usual = replyBytes;
    // Every gateway reads every name, which in bulk would starve the leader's own work.
    boolean bulk = usual > BULK_BYTES;
    int first = bulk ? follower(voters) : leader;
    Duration held = bulk ? Duration.ZERO : hold;
    byte[] request = new CatalogProtocol.NamesRequest(from, held).encode();
    Duration delay = LeaderCall.delayFor(usual).plus(held);
    Reply reply =
        new LeaderCall(
                voters, hedger, new Hedger.Call(CatalogProtocol.NAMES, request, delay, deadline))
            .fromAnyVoter(first);
    replyBytes = Math.max(reply.bytes().length, usual - usual / 16);
    if (bulk) {
      reader = voterOf(reply, voters);
    } else if (voterOf(reply, voters) != first) {
      leader = voterOf(reply, voters);
    }
    return CatalogProtocol.decodeList(reply.bytes());
  }

  private int follower(List<Member> voters) {
    if (reader != leader) {
      return reader;
    }
    int step = 1 + ThreadLocalRandom.current().nextInt(Math.max(1, voters.size() - 1));
    return (leader + step) % voters.size();
  }

  private byte[] commit(Entry entry, Deadline deadline) {
    List<Member> voters = known.get();
    byte[] request = entry.encode();
    var call =
        new Hedger.Call(
            CatalogProtocol.COMMIT, request, LeaderCall.delayFor(request.length), deadline);
    Reply reply = new LeaderCall(voters, hedger, call).committed(leader);
    leader = voterOf(reply, voters);
    return CommitReply.decode(reply.bytes()).result();
  }

  private static int voterOf(Reply reply, List<Member> voters) {
    return voters.stream().map(Member::rpc).toList().indexOf(reply.from());
  }
}
