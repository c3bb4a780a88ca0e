package reach.bench.history;

import static reach.base.Checks.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reach.bench.workload.Mix;
import reach.generate.Part;
import reach.generate.Recipe;

/// Every run made against one cluster, from any machine. Later runs find the earlier ones' live
/// batches in the cluster, so no run can be judged without them.
public record History(List<Run> runs) {
  public History {
    for (Run run : runs) {
      requireSameData(runs.getFirst(), run.recipe(), run.batchRows());
    }
  }

  /// Reads these run files, and all that are anywhere under these folders.
  public static History read(List<Path> paths) throws IOException {
    List<Run> runs = new ArrayList<>();
    for (Path path : paths) {
      try (Stream<Path> files = Files.walk(path)) {
        for (Path file :
            files.filter(f -> f.toString().endsWith(RunFile.SUFFIX)).sorted().toList()) {
          runs.add(RunFile.read(file));
        }
      }
    }
    return new History(runs);
  }

  /// A name for the next run in `folder` that no other part will choose.
  public static Path nextFile(Path folder, Part part) {
    for (int number = 1; ; number++) {
      Path file = folder.resolve("%04d-part%d%s".formatted(number, part.index(), RunFile.SUFFIX));
      if (!Files.exists(file)) {
        return file;
      }
    }
  }

  private static void requireSameData(Run run, Recipe recipe, int batchRows) {
    require(
        run.recipe().equals(recipe) && run.batchRows() == batchRows,
        "one history cannot mix (%s, live batches of %d) with (%s, live batches of %d)"
            .formatted(run.recipe(), run.batchRows(), recipe, batchRows));
  }

  /// Refuses to add a run of other data, or one on a cluster that lacks this history's snapshots.
  public void requireContinuedBy(Recipe recipe, int batchRows, long snapshot) {
    for (Run run : runs) {
      requireSameData(run, recipe, batchRows);
      require(
          snapshot >= run.lastSnapshot(),
          ("the history reaches snapshot %d and the cluster only %d: either the cluster lost data,"
                  + " or it is a new one and needs a new --history")
              .formatted(run.lastSnapshot(), snapshot));
    }
  }

  private Stream<Batch> batches() {
    return runs.stream().flatMap(run -> run.batches().stream());
  }

  public List<Exchange> exchanges() {
    return runs.stream().flatMap(run -> run.exchanges().stream()).toList();
  }

  public List<String> broken() {
    return runs.stream().flatMap(run -> run.broken().stream()).toList();
  }

  /// Whether planners have asked anything since the load.
  public boolean hasPlans() {
    return runs.stream().anyMatch(run -> !run.exchanges().isEmpty());
  }

  public boolean asked(Mix mix) {
    return exchanges().stream().anyMatch(exchange -> exchange.mix() == mix);
  }

  public int nextBatch() {
    return batches().mapToInt(batch -> batch.number() + 1).max().orElse(0);
  }

  public long nextQuestion() {
    return exchanges().stream().mapToLong(exchange -> exchange.question() + 1).max().orElse(0);
  }

  /// The rows that the cluster has acknowledged, repeats included.
  public long rows() {
    long live = certainlyIn(Batch.NEVER - 1).cardinality();
    long loaded = runs.stream().mapToLong(Run::loadedPairs).sum();
    return runs.isEmpty() ? 0 : loaded + live * runs.getFirst().batchRows();
  }

  /// The live batches that a snapshot must hold.
  public BitSet certainlyIn(long snapshot) {
    return numbers(batch -> batch.acknowledged() <= snapshot);
  }

  /// The live batches that a snapshot may hold.
  public BitSet possiblyIn(long snapshot) {
    return numbers(batch -> batch.sentAfter() < snapshot || batch.acknowledged() <= snapshot);
  }

  private BitSet numbers(Predicate<Batch> wanted) {
    BitSet numbers = new BitSet();
    batches().filter(wanted).forEach(batch -> numbers.set(batch.number()));
    return numbers;
  }
}
