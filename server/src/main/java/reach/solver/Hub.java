package reach.solver;

import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.List;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.GroupSet;
import reach.cluster.Section;
import reach.question.Reply;
import reach.question.Tally;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A shard node's part in a round to many groups: it puts a gateway's request to one section of
/// them. It keeps nothing, so any node could do it, and the gateway still checks every reply.
///
/// A request is a format version, the section, the [Errand.Kind], the groups' request and the
/// [Merging], which release 0.8.0 neither sends nor reads. The answer is each group's reply in
/// turn, with its length. Sums are added up on the way: the last reply carries the sum, and the
/// others an empty tally.
public final class Hub {
  static final String METHOD = "shard.hub";
  private static final int VERSION = 1;

  private final Routes routes;

  private Hub(Routes routes) {
    this.routes = routes;
  }

  public static void serve(Routes routes) {
    routes.transport.serve(METHOD, new Hub(routes)::answer);
  }

  static byte[] request(Section section, Errand.Kind kind, Merging merging, byte[] request) {
    WireWriter out = new WireWriter(request.length + 64);
    out.writeVarint(VERSION);
    out.writeInt(section.first());
    out.writeInt(section.end());
    out.writeText(kind.name());
    out.writeBytes(request);
    out.writeText(merging.name());
    return out.toBytes();
  }

  private byte[] answer(byte[] message, Deadline deadline) {
    WireReader in = new WireReader(message);
    in.expectVersion("a request to a hub", VERSION);
    Section section = new Section(in.readInt(), in.readInt());
    Errand.Kind kind = Errand.Kind.valueOf(in.readText());
    GroupSet set = routes.sets().of(section.first());
    require(section.size() > 0 && set.has(section.end() - 1), "no such groups");
    byte[] request = in.readBytes();
    Merging merging = in.hasMore() ? Merging.valueOf(in.readText()) : Merging.NONE;
    Errand errand = new Errand(set, routes::isRetired, request, kind, merging, deadline);

    List<byte[]> replies = new ArrayList<>();
    Route.Receiver keep = (_, reply) -> replies.add(reply);
    routes
        .asHub(section, kind)
        .deliver(errand, kind.isSummed() ? summing(section, errand, keep) : keep);
    WireWriter out = new WireWriter(replies.stream().mapToInt(reply -> reply.length + 10).sum());
    (merging == Merging.NONE ? replies : merged(section, errand, replies)).forEach(out::writeBytes);
    return out.toBytes();
  }

  /// If one is not to this request, all stay as they are, and the gateway refuses that one.
  private static List<byte[]> merged(Section section, Errand errand, List<byte[]> replies) {
    List<Reply> checked = new ArrayList<>();
    try {
      replies.forEach(reply -> checked.add(errand.read(section.first() + checked.size(), reply)));
    } catch (Refusal _) {
      return replies;
    }
    return errand.merging.merge(checked).stream().map(Reply::toBytes).toList();
  }

  private static Route.Receiver summing(Section section, Errand errand, Route.Receiver next) {
    List<Tally> held = new ArrayList<>();
    return (group, bytes) -> {
      Reply reply;
      try {
        reply = errand.read(group, bytes);
      } catch (Refusal _) {
        // The gateway will refuse it too. A refusal from here would only send it to another hub.
        next.accept(group, bytes);
        return;
      }
      Tally growth = reply.tallies().set(0, Tally.EMPTY);
      if (growth.limit() > 0 || growth.households() != 0) {
        held.add(growth);
      }
      if (group == section.end() - 1) {
        reply.tallies().set(0, Tally.sum(held));
      } else if (held.size() == Errand.BULK_WINDOW) {
        Tally sum = Tally.sum(held);
        held.clear();
        held.add(sum);
      }
      next.accept(group, reply.toBytes());
    };
  }
}
