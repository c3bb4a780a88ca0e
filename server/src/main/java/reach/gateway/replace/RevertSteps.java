package reach.gateway.replace;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import reach.api.Selection;
import reach.base.Deadline;
import reach.base.Json;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.ChangeRequest.OpenLoad;
import reach.manifest.Command;
import reach.manifest.IdempotencyKey;
import reach.manifest.client.ManifestClient;

/// The steps that fill a revert's load. Their keys follow from what is reverted, and not from the
/// request's own key. So all requests for one revert share the work, at whichever gateways they
/// are, and a repeated command goes on with it.
///
/// @param order a hash of the snapshot and the selection
record RevertSteps(ManifestClient manifest, HashValue128 order) {
  RevertSteps(ManifestClient manifest, long snapshot, Selection selection) {
    this(
        manifest,
        Hashing.xxh3_128().hashStream().putLong(snapshot).putBytes(Json.write(selection)).get());
  }

  ChangeRequest step(String name, ChangeRequest.Effect effect) {
    HashValue128 hash =
        Hashing.xxh3_128()
            .hashStream()
            .putLong(order.getMostSignificantBits())
            .putLong(order.getLeastSignificantBits())
            .putString(name)
            .get();
    var key = new IdempotencyKey(hash.getMostSignificantBits(), hash.getLeastSignificantBits(), 0);
    return new ChangeRequest(key, effect, List.of(), null, null);
  }

  /// The step that has opened the load, or would. Each load that has ended leads to the next.
  ChangeRequest opening(Deadline deadline) {
    for (long load = 0; ; ) {
      ChangeRequest opening = step("open after " + load, OpenLoad.OF_REVERT);
      load = madeAt(opening, deadline);
      if (load == 0 || isOpen(load, deadline)) {
        return opening;
      }
    }
  }

  /// The snapshot that a step has made, or 0.
  long madeAt(ChangeRequest step, Deadline deadline) {
    return manifest.judge(step, deadline).verdicts().getFirst().firstSnapshot();
  }

  boolean isOpen(long load, Deadline deadline) {
    var ending = new ChangeRequest(null, new CloseLoad(load, Fate.ABANDONED));
    return manifest.submit(new Command.Judge(ending), deadline).load() != null;
  }
}
