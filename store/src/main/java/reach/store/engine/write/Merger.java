package reach.store.engine.write;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import reach.store.days.DayRecords;
import reach.store.days.DaySource;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Index;
import reach.store.engine.state.Totals;
import reach.store.engine.state.Views;
import reach.store.file.Reservation;
import reach.store.record.Merge;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.DayScan;
import reach.store.run.Run;
import reach.store.table.NumberSet;
import reach.store.table.Tables;
import reach.store.tree.Partition;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// Does merges. Several may run at once, even in one partition, and each holds the [Committer]'s
/// lock only to begin and to end.
public record Merger(
    Folder folder,
    Views views,
    Tables tables,
    Committer committer,
    MergePlanner planner,
    Filters filters) {

  /// @param inputs the claim's, as runs that can be read
  /// @param index the one that it was chosen from, for its figures only
  private record Job(Claims.Claim claim, Partition inputs, Index index, Reservation room) {}

  /// Does one merge if one is due and fits the disk, and says whether it did.
  public boolean mergeOne() throws IOException {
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
    return Optional.of(new Job(claim, inputs, index, new Reservation(bytes)));
  }

  private NewFiles.Content contentOf(Job job) {
    TreeName tree = job.claim.tree();
    Partition inputs = job.inputs;
    long records = inputs.records();
    long mask = inputs.mask();
    if (tree.isNet()) {
      // Once the oldest run is in, every removal has met its addition.
      long signs = job.claim.whole() ? mask & ~Records.REMOVAL : mask;
      return new NewFiles.Content(
          tree, inputs.merged(tree.merge()), records, signs, inputs.cleanThrough());
    }
    // Only durable erasures count. After a crash, a commit that came before a later one is
    // repeated.
    Totals totals = job.index.totals();
    ExpiredErasures.Through expired = planner.erasures().known();
    boolean all = !tree.holdsDays() || expired.households() >= totals.erased();
    var erased =
        new NumberSet(
            tables.households().firstErased(all ? totals.erased() : expired.households()));
    long clean = all ? totals.snapshot() : Math.max(expired.snapshot(), inputs.cleanThrough());
    RecordSource kept = tree.holdsDays() ? daysWithout(erased, job) : stagedWithout(erased, inputs);
    return new NewFiles.Content(tree, kept, records, mask, clean);
  }

  private static RecordSource stagedWithout(NumberSet erased, Partition inputs) {
    RecordSource source = inputs.merged(Merge.UNION);
    return erased.isEmpty()
        ? source
        : source.filtered(
            record -> Records.sign(record) < 0 || !erased.contains(Records.minor(record)));
  }

  private static DaySource daysWithout(NumberSet erased, Job job) {
    boolean oldest = job.claim.whole() && job.claim.tree().equals(TreeName.DAYS);
    DaySource kept =
        DayScan.of(job.inputs.runs())
            .keeping((key, _) -> !erased.contains(DayRecords.householdOf(key)));
    return oldest ? kept.asOldest() : kept.voiding(job.index.tree(TreeName.DAYS)::recordsOf);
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
