package reach.shard;

import java.io.IOException;
import java.util.SortedSet;
import java.util.TreeSet;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Verdict;
import reach.runtime.Timing;
import reach.store.Store;

/// Frees a full disk of the loads that will never be committed. The block that says so is behind
/// the load's own batches, which such a disk has no room for. So this asks the catalog instead.
record AbandonedLoads(ShardContext node, Replicas replicas) {
  void dropIfDiskFails() throws IOException {
    if (!node.diskHealth().isFailing()) {
      return;
    }
    SortedSet<Long> loads = new TreeSet<>();
    for (Replica replica : replicas.working()) {
      loads.addAll(replica.store().use(Store::openLoads));
    }
    for (long load : loads) {
      if (isAbandoned(load)) {
        for (Replica replica : replicas.working()) {
          replica.store().run(store -> store.forgoLoad(load));
        }
      }
    }
  }

  private boolean isAbandoned(long load) {
    var ending = new ChangeRequest.CloseLoad(load, ChangeRequest.Fate.ABANDONED);
    var question = new Command.Judge(new ChangeRequest(null, ending));
    Verdict verdict =
        node.manifest()
            .submit(question, node.host().scheduler().after(Timing.BRIEF_TIMEOUT))
            .verdicts()
            .getFirst();
    return verdict.equals(Verdict.LOAD_ABANDONED) || verdict.equals(Verdict.LOAD_EXPIRED);
  }
}
