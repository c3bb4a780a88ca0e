package reach.store;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import reach.question.Question;
import reach.question.Segments;
import reach.sketch.Sketch;
import reach.sketch.SketchBuilder;

/// Builds a group's sketch, a piece of the arc at a time, until the arc or its share is used up.
final class Sampler implements RunScan.Sink {
  /// The first piece holds this many stored pairs. It shows how dense the sketch is.
  private static final double FIRST_PIECE_PAIRS = 20_000;

  /// Bounds the pairs that a piece holds at once.
  private static final double PIECE_PAIRS = 2_000_000;

  /// A piece aims this far past the share, so that it is seldom followed by another.
  private static final double MARGIN = 1.1;

  private final Regrouper postings;
  private SketchBuilder piece;
  private long heldPairs;

  private Sampler(Sketch.Terms terms) {
    piece = new SketchBuilder(terms);
    postings = new Regrouper(terms.cap());
  }

  static Sketch sample(
      AudienceScan audience, Question.Sample question, Selector selector, long snapshot) {
    Sketch.Terms terms = new Sketch.Terms(question.arc(), question.cap(), snapshot);
    Sampler sampler = new Sampler(terms);
    double firstRate = firstRate(audience, question, selector);
    List<Sketch> pieces = new ArrayList<>();
    long cost = 0;
    long rows = 0;
    while (!audience.finished() && cost <= question.share()) {
      long before = audience.done();
      double filling = Math.max(0.1, MARGIN * question.share() / (cost + 1) - 1);
      audience.advance(firstRate, Math.min(PIECE_PAIRS / (sampler.heldPairs + 1), filling));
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

  /// Every piece opens all of the lists again, so one piece is best. Without a target, their
  /// lengths show how long it must be.
  private static double firstRate(
      AudienceScan audience, Question.Sample question, Selector selector) {
    double scouting = audience.rateOf(FIRST_PIECE_PAIRS);
    if (!question.audience().isEveryone() || !(question.segments() instanceof Segments.Ranked)) {
      return scouting;
    }
    OptionalDouble known = audience.pairsOf(selector);
    if (known.isEmpty()) {
      return scouting;
    }
    double pairs = known.getAsDouble() + 1;
    double cost = Math.min(pairs, (double) question.cap() * audience.households());
    return Math.max(scouting, Math.min(MARGIN * question.share() / cost, PIECE_PAIRS / pairs));
  }

  private static int room(long soFar, double growth) {
    return (int) Math.min(PIECE_PAIRS, 1.4 * (double) soFar * growth);
  }

  @Override
  public void row(RunScan scan, int ordinal, int[] row, int count) {
    scan.rows.moveTo(ordinal);
    add(scan.rows, row, 0, count);
  }

  @Override
  public void postings(RunScan scan, int label, int[] ordinals, int count) {
    postings.add(scan, label, ordinals, count);
  }

  private void addPostings(RunScan scan) {
    if (postings.isEmpty()) {
      return;
    }
    Regrouper.Rows rows = postings.take(scan);
    int count = rows.ordinals().length;
    for (int row = 0, from = 0; row < count; from = rows.ends()[row++]) {
      scan.rows.visit(rows.ordinals(), row, count);
      add(scan.rows, rows.labels(), from, rows.ends()[row]);
    }
  }

  private void add(RowReader household, int[] labels, int from, int to) {
    heldPairs += to - from;
    piece.add(household.position(), household.placement(), labels, from, to);
  }
}
