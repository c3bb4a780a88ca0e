package reach.names;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Gives segments' IDs to the nodes that have no dictionary.
public final class NameLookup {
  private static final String METHOD = "names.lookup";
  private static final int SEGMENTS_PER_CALL = 1_000;

  record Request(List<Integer> segments) {}

  record Reply(List<String> ids) {}

  private NameLookup() {}

  public static void serve(Host host, Dictionary dictionary) {
    serve(
        host,
        segment -> {
          if (segment >= dictionary.names().size()) {
            dictionary.sync(host.scheduler().after(Timing.LONG_TIMEOUT));
          }
          return dictionary.names().name(segment);
        });
  }

  public static void serve(Host host, IntFunction<String> idOf) {
    host.serve(
        METHOD,
        Request.class,
        request -> new Reply(request.segments.stream().map(idOf::apply).toList()));
  }

  /// The IDs by number, from any of the gateways.
  public static SortedMap<Integer, String> ask(
      Host host, List<Member> gateways, List<Integer> segments) {
    var ids = new TreeMap<Integer, String>();
    for (List<Integer> some :
        segments.stream().gather(Gatherers.windowFixed(SEGMENTS_PER_CALL)).toList()) {
      Deadline deadline = host.scheduler().afterStall(Timing.LONG_TIMEOUT);
      byte[] request = Versioned.write(new Request(some));
      var call = new Hedger.Call(METHOD, request, Timing.MAX_HEDGE_DELAY, deadline);
      Reply reply = Versioned.read(host.hedger().callOne(gateways, call), Reply.class);
      for (int i = 0; i < some.size(); i++) {
        ids.put(some.get(i), reply.ids.get(i));
      }
    }
    return ids;
  }
}
