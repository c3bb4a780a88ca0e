package reach.backup;

import java.util.Arrays;
import java.util.List;
import reach.archive.ErasureLog;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.manifest.BackupPlaces.Prefix;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.shard.ShardNode;
import reach.sketch.Households;

/// Reads the end of a group's list of erased households. Replicas keep that list for good, so it
/// outlasts the log and every gateway.
final class ErasedPages {
  private static final String METHOD = "backup.erased";

  /// @param known what the caller has of the list
  record Request(int group, long snapshot, Prefix known) {}

  /// @param known what the caller has with this page
  record Page(Households households, Prefix known, boolean last) {}

  private ErasedPages() {}

  static void serve(Host host, ShardNode shards) {
    host.serve(
        METHOD,
        Request.class,
        request -> {
          Deadline deadline = host.scheduler().after(Timing.ATTEMPT_TIMEOUT);
          return after(
              request.known(), shards.erased(request.group(), request.snapshot(), deadline));
        });
  }

  static Page ask(Host host, List<Member> replicas, Request request) {
    Deadline deadline = host.scheduler().afterStall(Timing.LONG_TIMEOUT);
    var call = new Hedger.Call(METHOD, Versioned.write(request), Timing.MAX_HEDGE_DELAY, deadline);
    return Versioned.read(host.hedger().callOne(replicas, call), Page.class);
  }

  /// It starts over if the list does not begin with what is known, as it may after a loss.
  static Page after(Prefix known, Households erased) {
    boolean matches =
        known.households() <= erased.size() && prefix(erased, known.households()).equals(known);
    int from = matches ? known.households() : 0;
    int to = Math.min(erased.size(), from + ErasureLog.ENTRY_HOUSEHOLDS);
    return new Page(erased.range(from, to), prefix(erased, to), to == erased.size());
  }

  static Prefix prefix(Households erased, int households) {
    return new Prefix(households, Arrays.stream(erased.positions(), 0, households).sum());
  }
}
