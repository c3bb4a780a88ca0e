package reach.solver;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import reach.plan.Query;
import reach.plan.SizeTable;
import reach.question.Audience;
import reach.question.Question;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Rows;

/// How many of a few distinct households have a pair. No row is read, as each is over the cap of 0.
record HeldQuery(List<Household> households) implements Query<Integer> {
  @Override
  public RoaringBitmap segments() {
    return new RoaringBitmap();
  }

  @Override
  public Job<Integer> survey(SizeTable sizes) {
    var listed =
        new Households(
            households.stream().mapToLong(Household::position).toArray(),
            households.stream().mapToInt(Household::placement).toArray());
    var question =
        new Question.RowsOf(
            Audience.EVERYONE, new Arc(0, 0), listed, new Segments.All(), 0, Integer.MAX_VALUE);
    return setting ->
        setting.shards().ask(List.of(question)).stream()
            .mapToInt(reply -> ((Rows) reply.sketches().getFirst()).households().size())
            .sum();
  }
}
