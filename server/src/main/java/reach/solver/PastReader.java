package reach.solver;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Deadline;
import reach.manifest.ManifestReader;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Segments;
import reach.question.Tally;
import reach.sketch.Sketch;

/// Asks the shards what a revert needs to know of earlier snapshots, a commit of its load, and a
/// sweep of days. It needs no table of sizes, and no more memory than its caller holds, so it waits
/// in no queue.
///
/// @param rounds gives the rounds to every group at a snapshot
public record PastReader(ManifestReader manifest, BiFunction<Long, Deadline, Gather> rounds) {
  /// The pairs that one snapshot changed.
  public record Turnover(long added, long removed) {}

  public PastReader(Routes routes) {
    this(routes.manifest, routes::gather);
  }

  public void requirePinnable(long snapshot, Deadline deadline) {
    Solver.requirePinnable(snapshot, manifest.head(deadline));
  }

  /// The sizes of those segments that had pairs.
  public Tally sizes(long snapshot, RoaringBitmap segments, Deadline deadline) {
    var growth = new Question.Growth(0, new Segments.Pool(segments));
    return sum(snapshot, growth, /* background= */ false, deadline);
  }

  public Tally staged(long snapshot, Question.Staged question, Deadline deadline) {
    return sum(snapshot, question, /* background= */ true, deadline);
  }

  /// At the newest snapshot.
  public Tally due(Question.Due question, Deadline deadline) {
    return sum(manifest.head(deadline).snapshot(), question, /* background= */ true, deadline);
  }

  private Tally sum(long snapshot, Question question, boolean background, Deadline deadline) {
    var sum = new AtomicReference<>(Tally.EMPTY);
    rounds
        .apply(snapshot, deadline)
        .addUp(
            question,
            background,
            some -> sum.updateAndGet(soFar -> Tally.sum(List.of(soFar, some))));
    return requireNonNull(sum.get());
  }

  /// A slice for each group of the set that has them, without the households erased by now.
  public byte[][] slices(Question.PastPairs question, Deadline deadline) {
    return rounds
        .apply(manifest.head(deadline).snapshot(), deadline)
        .askInBackground(question)
        .stream()
        .map(reply -> ((Sketch.Slice) reply.sketches().getFirst()).bytes())
        .toArray(byte[][]::new);
  }

  public Turnover turnover(long snapshot, Deadline deadline) {
    long[] counts = new long[2];
    for (Reply reply : rounds.apply(snapshot, deadline).askInBackground(new Question.Turnover())) {
      reply.tallies().getFirst().forEach((label, count) -> counts[label] += count);
    }
    return new Turnover(counts[Question.Turnover.ADDED], counts[Question.Turnover.REMOVED]);
  }
}
