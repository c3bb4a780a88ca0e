package reach.catalog;

import static reach.base.Checks.require;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import reach.base.Deadline;
import reach.catalog.Protocol.Entry;
import reach.catalog.Protocol.Kind;
import reach.catalog.Protocol.Outcome;
import reach.cluster.Member;
import reach.rpc.Transport;

/// Reaches the catalog through its voters' [Transport], from any node.
public final class CatalogClient implements Catalog {
  private final List<Member> voters;
  private final List<String> voterNames;
  private final Transport transport;
  private volatile int leader;

  /// The voter that serves this client's names. Clients start at random ones, to spread the load.
  private volatile int reader;

  public CatalogClient(List<Member> voters, Transport transport) {
    require(!voters.isEmpty(), "the catalog needs at least one voter");
    this.voters = List.copyOf(voters);
    this.voterNames = voters.stream().map(Member::name).toList();
    this.transport = transport;
    reader = ThreadLocalRandom.current().nextInt(voters.size());
  }

  @Override
  public byte[] submit(byte[] command, Deadline deadline) {
    return commit(new Entry(Kind.COMMAND, command), deadline);
  }

  @Override
  public long appendNames(byte[] entry, Deadline deadline) {
    return Protocol.decodeNumber(commit(new Entry(Kind.NAMES, entry), deadline));
  }

  @Override
  public long nameLogLength(Deadline deadline) {
    return Protocol.decodeNumber(commit(new Entry(Kind.NAME_COUNT, new byte[0]), deadline));
  }

  @Override
  public List<byte[]> readNames(long from, Deadline deadline) {
    require(from >= 0, "from must not be negative, got " + from);
    Canvass.Reply reply = askForNames(reader, from, deadline);
    reader = reply.voter();
    List<byte[]> entries = Protocol.decodeNames(reply.message());
    int newest = leader;
    if (!entries.isEmpty() || reply.voter() == newest) {
      return entries;
    }
    // A follower hears of a commit only with the leader's next message.
    reply = askForNames(newest, from, deadline);
    if (reply.voter() != newest) {
      leader = reply.voter();
    }
    return Protocol.decodeNames(reply.message());
  }

  private Canvass.Reply askForNames(int first, long from, Deadline deadline) {
    byte[] request = Protocol.encodeNumber(from);
    try (var canvass = new Canvass(voters, transport, Protocol.NAMES, request, first, deadline)) {
      return canvass.next();
    }
  }

  private byte[] commit(Entry entry, Deadline deadline) {
    entry.checkSize();
    try (var canvass =
        new Canvass(voters, transport, Protocol.COMMIT, entry.encode(), leader, deadline)) {
      while (true) {
        Canvass.Reply reply = canvass.next();
        Outcome outcome = Outcome.decode(reply.message());
        if (outcome.committed()) {
          leader = reply.voter();
          return outcome.result();
        }
        int named = voterNames.indexOf(outcome.leader());
        if (named >= 0 && named != reply.voter()) {
          canvass.prefer(named);
          canvass.relayThrough(reply.voter());
        }
      }
    }
  }
}
