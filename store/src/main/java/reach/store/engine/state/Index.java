package reach.store.engine.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.store.details.DetailFiles;
import reach.store.file.StoreFile;
import reach.store.run.Run;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// The part of a store's state that is on disk. It is immutable, and stored in [IndexFormat].
///
/// @param totals of the newest durable snapshot, and any [parts][reach.store.engine.apply.Draft] of
///   the next
/// @param trimmed the last snapshot whose changes are no longer kept
/// @param cleanThrough see [reach.store.Store#cleanThrough]
/// @param flushedGeneration the trees have the generations up to this one
/// @param history the flushed generations that are kept, oldest first
/// @param active the generation after those, which is only in its log
public record Index(
    Totals totals,
    long trimmed,
    long cleanThrough,
    long flushedGeneration,
    @Nullable SavedTables tables,
    List<Flushed> history,
    @Nullable Generation active,
    SortedMap<TreeName, Tree> trees,
    DetailFiles details) {

  public static final Index EMPTY =
      new Index(Totals.EMPTY, 0, 0, 0, null, List.of(), null, new TreeMap<>(), DetailFiles.NONE);

  /// The tables as they were at the end of a generation.
  public record SavedTables(StoreFile file, long bytes, long generation) {}

  public Tree tree(TreeName name) {
    return trees.getOrDefault(name, Tree.EMPTY);
  }

  /// The loads that have runs.
  public Set<Long> loads() {
    return trees.keySet().stream()
        .filter(TreeName::isStaged)
        .map(TreeName::number)
        .collect(Collectors.toSet());
  }

  /// The oldest snapshot that its files can give.
  public long oldest() {
    return Math.max(trimmed, totals.imported());
  }

  public long tablesGeneration() {
    return tables == null ? 0 : tables.generation;
  }

  public long tablesBytes() {
    return tables == null ? 0 : tables.bytes;
  }

  /// Every generation that has a log, oldest first.
  public List<Generation> generations() {
    List<Generation> all = new ArrayList<>(history.stream().map(Flushed::generation).toList());
    if (active != null) {
      all.add(active);
    }
    return all;
  }

  /// The generations whose logs are needed to bring the saved tables up to date.
  public List<Generation> afterTables() {
    return generations().stream().filter(each -> each.number() > tablesGeneration()).toList();
  }

  /// A generation past the totals' snapshot is a part of an unfinished one.
  public long newestBegun() {
    return generations().stream().mapToLong(Generation::last).reduce(totals.snapshot(), Math::max);
  }

  /// The logs have no change of this snapshot or an earlier one.
  public long beforeLogs() {
    List<Generation> generations = generations();
    return generations.isEmpty() ? totals.snapshot() : generations.getFirst().first() - 1;
  }

  public List<Run> runs() {
    return runsWith(trees.values().stream());
  }

  /// Those that are mapped, which are all but [the open
  /// loads'][reach.store.engine.write.StagedMappings].
  public List<Run> liveRuns() {
    return runsWith(trees.keySet().stream().filter(name -> !name.isStaged()).map(this::tree));
  }

  private List<Run> runsWith(Stream<Tree> some) {
    return Stream.concat(
            some.flatMap(Tree::runs),
            history.stream()
                .flatMap(each -> Stream.concat(each.lists().stream(), each.rows().stream())))
        .distinct()
        .toList();
  }

  /// The files that it names, with their lengths.
  public Map<StoreFile, Long> files() {
    Map<StoreFile, Long> files = new LinkedHashMap<>();
    runs().forEach(run -> files.put(run.file(), run.summary().bytes()));
    generations().forEach(each -> files.put(each.log().file(), each.logBytes()));
    if (tables != null) {
      files.put(tables.file, tables.bytes);
    }
    details.files().forEach(each -> files.put(each.file(), each.bytes()));
    return files;
  }

  public Index with(SortedMap<TreeName, Tree> newTrees) {
    return new Index(
        totals,
        trimmed,
        cleanThrough,
        flushedGeneration,
        tables,
        history,
        active,
        newTrees,
        details);
  }

  public Index with(SavedTables newTables) {
    return new Index(
        totals,
        trimmed,
        cleanThrough,
        flushedGeneration,
        newTables,
        history,
        active,
        trees,
        details);
  }

  public Index with(DetailFiles newDetails) {
    return new Index(
        totals,
        trimmed,
        cleanThrough,
        flushedGeneration,
        tables,
        history,
        active,
        trees,
        newDetails);
  }

  public Index with(TreeName name, Tree tree) {
    SortedMap<TreeName, Tree> newTrees = new TreeMap<>(trees);
    newTrees.put(name, tree);
    return with(newTrees);
  }

  /// With other runs for one generation, if that is still kept.
  public Index with(Flushed rewritten) {
    return with(rewritten.generation(), rewritten);
  }

  /// The same, with another log too.
  public Index with(Generation old, Flushed rewritten) {
    List<Flushed> kept = new ArrayList<>(history);
    kept.replaceAll(each -> each.generation().equals(old) ? rewritten : each);
    return new Index(
        totals, trimmed, cleanThrough, flushedGeneration, tables, kept, active, trees, details);
  }

  /// Without the generations that neither a reader from the horizon on nor a restart needs.
  public Index trimmedTo(long horizon) {
    List<Flushed> kept = new ArrayList<>(history);
    long last = trimmed;
    while (!kept.isEmpty()
        && kept.getFirst().last() <= Math.min(horizon, totals.snapshot())
        && kept.getFirst().generation().number() <= tablesGeneration()) {
      last = kept.removeFirst().last();
    }
    return new Index(
        totals, last, cleanThrough, flushedGeneration, tables, kept, active, trees, details);
  }

  /// With only the rest of the oldest generation, which is what follows a snapshot.
  public Index trimmedTo(long snapshot, Flushed rest) {
    List<Flushed> kept = new ArrayList<>(history);
    kept.set(0, rest);
    return new Index(
        totals, snapshot, cleanThrough, flushedGeneration, tables, kept, active, trees, details);
  }

  /// With [#cleanThrough] worked out again. An erased pair is in some file for as long as a log has
  /// the erasure, or a run has the record that removed it.
  public Index withCleanThrough() {
    long runs =
        trees.values().stream()
            .flatMap(Tree::runs)
            .mapToLong(run -> run.summary().cleanThrough())
            .reduce(beforeLogs(), Math::min);
    long known = Math.max(cleanThrough, runs);
    long clean = totals.lastErasure() <= known ? totals.snapshot() : known;
    return new Index(
        totals, trimmed, clean, flushedGeneration, tables, history, active, trees, details);
  }
}
