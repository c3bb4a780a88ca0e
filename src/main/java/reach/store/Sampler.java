package reach.store;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.base.Radix;
import reach.question.Question;
import reach.sketch.Sketch;
import reach.sketch.SketchBuilder;

/// Builds a group's sketch, a piece of the arc at a time, until the arc or its share is used up.
final class Sampler implements RunScan.Sink {
  /// The first piece holds this many stored pairs. It shows how dense the sketch is.
  private static final double FIRST_PIECE_PAIRS = 20_000;

  /// Bounds the pairs that a piece holds at once.
  private static final double PIECE_PAIRS = 2_000_000;

  private long[] postings = new long[1024];
  private int postingCount;

  /// Once a run has given more postings than it has households, how many more each has had. Lists
  /// come in the cap's order, so the rest of a full household's can be dropped at once.
  private int @Nullable [] degrees;

  private final int cap;
  private SketchBuilder piece;
  private int[] labels = new int[64];
  private long heldPairs;

  private Sampler(Sketch.Terms terms) {
    piece = new SketchBuilder(terms);
    cap = terms.cap();
  }

  static Sketch sample(
      AudienceScan audience, Question.Sample question, Selector selector, long snapshot) {
    Sketch.Terms terms = new Sketch.Terms(question.arc(), question.cap(), snapshot);
    Sampler sampler = new Sampler(terms);

    List<Sketch> pieces = new ArrayList<>();
    long cost = 0;
    long rows = 0;
    while (!audience.finished() && cost <= question.share()) {
      long before = audience.done();
      audience.advance(
          FIRST_PIECE_PAIRS,
          Math.min(
              PIECE_PAIRS / (sampler.heldPairs + 1),
              Math.max(0.1, 1.1 * question.share() / (cost + 1) - 1)));
      double growth = (double) (audience.done() - before) / (double) Math.max(1, before);
      // The pieces so far show how much room this one needs.
      sampler.piece = new SketchBuilder(terms, room(rows, growth), room(cost, growth));
      for (RunScan run : audience.runs) {
        run.scan(audience.members, selector, sampler);
        sampler.addPostings(run);
      }
      pieces.add(sampler.piece.build());
      rows += pieces.getLast().households();
      cost += pieces.getLast().cost(question.budget());
    }
    return Sketch.concatenate(terms.withLength(audience.done()), pieces)
        .justOver(question.share(), question.budget());
  }

  private static int room(long soFar, double growth) {
    return (int) Math.min(PIECE_PAIRS, 1.4 * (double) soFar * growth);
  }

  @Override
  public void row(RunScan scan, int ordinal, int[] row, int count) {
    heldPairs += count;
    scan.rows.moveTo(ordinal);
    piece.add(scan.rows.position(), scan.rows.placement(), row, count);
  }

  @Override
  public void postings(RunScan scan, int label, int[] ordinals, int count) {
    postings = LongArrays.grow(postings, postingCount + count, postingCount);
    if (degrees == null && cap < Sketch.UNCAPPED && postingCount > scan.households()) {
      degrees = new int[scan.households()];
    }
    int[] seen = degrees;
    int kept = postingCount;
    for (int i = 0; i < count; i++) {
      int offset = ordinals[i] - scan.from;
      postings[kept] = RunWriter.pack(offset, label);
      kept += seen == null ? 1 : (seen[offset]++ - cap) >>> 31;
    }
    postingCount = kept;
  }

  /// Regroups the postings of one run into rows.
  private void addPostings(RunScan scan) {
    int count = postingCount;
    if (count == 0) {
      return;
    }
    long[] sorted = Radix.sortByHighHalf(postings, count);
    int[] ordinals = new int[Math.min(count, scan.households()) + 1];
    int rows = 0;
    for (int i = 0, previous = -1; i < count; i++) {
      int offset = (int) (sorted[i] >>> 32);
      ordinals[rows] = scan.from + offset;
      rows += (previous - offset) >>> 31;
      previous = offset;
    }

    for (int row = 0, next = 0; row < rows; row++) {
      int offset = ordinals[row] - scan.from;
      int length = 0;
      for (; next < count && (int) (sorted[next] >>> 32) == offset; next++) {
        labels = IntArrays.grow(labels, length + 1, length);
        labels[length++] = (int) sorted[next];
      }
      scan.rows.visit(ordinals, row, rows);
      row(scan, ordinals[row], labels, length);
    }
    postingCount = 0;
    degrees = null;
  }
}
