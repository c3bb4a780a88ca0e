package reach.solver;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import reach.plan.Shards;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Segments;
import reach.sketch.PoolSieve;
import reach.sketch.Sketch;

/// Applies a huge pool to the groups' sketches here, when sending it to every group would move more
/// bytes than their unfiltered sketches. Such sketches are uncapped, so the result is the same.
///
/// @param segments how many segments there are in all
public record PoolFilter(Shards shards, int segments) implements Shards.Filter {
  /// A pair is shipped, decoded and tested, so it costs more than its three bytes.
  private static final double PAIR_BYTES = 6;

  /// Bounds an unfiltered sketch, which may hold far fewer of the pool's pairs than expected.
  private static final double MAX_FAIR_SHARES = 4;

  private static final int SLACK_PAIRS = 5_000;

  @Override
  public List<Reply> ask(List<Question> questions) {
    List<Question> sent = questions.stream().map(this::unfilteredIfCheaper).toList();
    List<Reply> replies = shards.ask(sent);
    int index = 0;
    for (int i = 0; i < questions.size(); i++) {
      if (questions.get(i) instanceof Question.Sample sample) {
        if (!sample.equals(sent.get(i)) && sample.segments() instanceof Segments.Pool(var pool)) {
          if (sample.share() == sample.budget() && stoppedShort(replies, index, sample)) {
            // The asker counts on reaching the arc or the budget, which now takes the pool itself.
            return shards.ask(questions);
          }
          filter(replies, index, pool);
        }
        index++;
      }
    }
    return replies;
  }

  private Question unfilteredIfCheaper(Question question) {
    if (question instanceof Question.Sample sample
        && sample.segments() instanceof Segments.Pool(RoaringBitmap pool)
        && sample.cap() == Sketch.UNCAPPED) {
      double inflation = (double) segments / (pool.getCardinality() + 1);
      double poolBytes = (double) pool.serializedSizeInBytes() * groups();
      if (poolBytes > PAIR_BYTES * inflation * sample.budget()) {
        double fairShare = (double) sample.budget() / groups();
        int share =
            (int) (inflation * Math.min(sample.share(), MAX_FAIR_SHARES * fairShare + SLACK_PAIRS));
        return new Question.Sample(
            sample.audience(), new Segments.All(), sample.arc(), sample.cap(), share, share);
      }
    }
    return question;
  }

  private static boolean stoppedShort(List<Reply> replies, int index, Question.Sample sample) {
    return replies.stream()
        .anyMatch(reply -> !reply.sketches().get(index).arc().equals(sample.arc()));
  }

  private static void filter(List<Reply> replies, int index, RoaringBitmap pool) {
    PoolSieve sieve = new PoolSieve(pool);
    for (Reply reply : replies) {
      reply.sketches().set(index, reply.sketches().get(index).keeping(sieve));
    }
  }
}
