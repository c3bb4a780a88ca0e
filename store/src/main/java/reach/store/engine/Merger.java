package reach.store.engine;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import reach.store.file.Reservation;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.Run;
import reach.store.table.Tables;
import reach.store.tree.MergePolicy;
import reach.store.tree.Partition;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// Does merges. Several may run at once, even in one partition, and each holds the [Committer]'s
/// lock only to begin and to end.
record Merger(
    Folder folder,
    Views views,
    Tables tables,
    Committer committer,
    MergePlanner planner,
    Filters filters) {

  /// @param inputs the claim's, as runs that can be read
  /// @param durable the totals of the index that it was chosen from
  private record Job(Claims.Claim claim, Partition inputs, Totals durable, Reservation room) {}

  /// Does one merge if one is due and fits the disk, and says whether it did.
  boolean mergeOne() throws IOException {
    try (var mappings = new StagedMappings()) {
      Optional<Job> due = committer.exclusively(view -> begin(view.index(), mappings));
      if (due.isPresent()) {
        merge(due.get());
      }
      return due.isPresent();
    }
  }

  private void merge(Job job) throws IOException {
    Claims.Claim claim = job.claim;
    List<Run> inputs = claim.inputs().runs();
    try (var _ = job.room;
        var created = new NewFiles(folder, views::isClosed)) {
      List<Run> outputs =
          created.write(contentOf(job), claim.cuts(), filters.wanted(claim.tree(), inputs));
      boolean _ = committer.exclusively(view -> commit(view.index(), claim, outputs, created));
    } finally {
      planner.claims().remove(claim);
      inputs.forEach(Run::release);
    }
    filters.trim();
  }

  private Optional<Job> begin(Index index, StagedMappings mappings) throws IOException {
    Claims.Claim claim = planner.next(index).orElse(null);
    if (claim == null) {
      return Optional.empty();
    }
    Partition inputs = mappings.readable(claim.tree(), claim.inputs());
    claim.inputs().runs().forEach(Run::retain);
    planner.claims().add(claim);
    long bytes = (long) (MergePlanner.ROOM_FACTOR * (double) claim.inputs().bytes());
    return Optional.of(new Job(claim, inputs, index.totals(), new Reservation(bytes)));
  }

  private NewFiles.Content contentOf(Job job) {
    TreeName tree = job.claim.tree();
    Partition inputs = job.inputs;
    RecordSource source = inputs.merged(tree.merge());
    long records = MergePolicy.sum(inputs.sizes(), 0);
    long mask =
        inputs.runs().stream().mapToLong(run -> run.summary().mask()).reduce(0, (a, b) -> a | b);
    if (!tree.isStaged()) {
      // Once the oldest run is in, every removal has met its addition.
      long signs = job.claim.whole() ? mask & ~Records.REMOVAL : mask;
      return new NewFiles.Content(tree, source, records, signs, inputs.cleanThrough());
    }
    // Only durable erasures count. After a crash, a commit that came before a later one is
    // repeated.
    var erased = new IntOpenHashSet(tables.households().firstErased(job.durable.erased()));
    RecordSource kept =
        erased.isEmpty()
            ? source
            : source.filtered(
                record -> Records.sign(record) < 0 || !erased.contains(Records.minor(record)));
    return new NewFiles.Content(tree, kept, records, mask, job.durable.snapshot());
  }

  private boolean commit(Index index, Claims.Claim claim, List<Run> outputs, NewFiles created)
      throws IOException {
    List<Run> inputs = claim.inputs().runs();
    Tree tree = index.tree(claim.tree());
    if (tree.runs().noneMatch(inputs::contains)) {
      // Its load has ended meanwhile.
      return false;
    }
    SortedMap<TreeName, Tree> trees = new TreeMap<>(index.trees());
    trees.put(claim.tree(), tree.replace(inputs, outputs, claim.cuts()));
    committer.commit(index.with(planner.claims().joined(trees, folder.limits())), created);
    planner.claims().remove(claim);
    // The history may keep these runs, but never looks a pair up in them.
    inputs.forEach(run -> run.setFilter(null));
    return true;
  }
}
