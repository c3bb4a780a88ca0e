package reach.solver;

import java.util.BitSet;
import java.util.List;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import reach.plan.Shards;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Segments;
import reach.sketch.Sketch;

/// Applies a huge pool to the groups' sketches here, when sending it to every group would move more
/// bytes than their unfiltered sketches. Such sketches are uncapped, so the result is the same.
///
/// @param segments how many segments there are in all
public record PoolFilter(Shards shards, int segments) implements Shards {
  /// A pair is shipped, decoded and tested, so it costs more than its three bytes.
  private static final double PAIR_BYTES = 6;

  @Override
  public int groups() {
    return shards.groups();
  }

  @Override
  public Usage usage() {
    return shards.usage();
  }

  @Override
  public List<Reply> ask(List<Question> questions) {
    List<Question> sent = questions.stream().map(this::unfilteredIfCheaper).toList();
    List<Reply> replies = shards.ask(sent);
    int index = 0;
    for (int i = 0; i < questions.size(); i++) {
      if (questions.get(i) instanceof Question.Sample sample) {
        if (!sample.equals(sent.get(i)) && sample.segments() instanceof Segments.Pool(var pool)) {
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
        // A group that was given the whole budget must not stop short of it.
        int share =
            sample.share() == sample.budget()
                ? Integer.MAX_VALUE
                : (int) Math.min(Integer.MAX_VALUE, inflation * sample.share());
        return new Question.Sample(
            sample.audience(), new Segments.All(), sample.arc(), sample.cap(), share, share);
      }
    }
    return question;
  }

  private static void filter(List<Reply> replies, int index, RoaringBitmap pool) {
    BitSet kept = BitSetUtil.bitsetOf(pool);
    for (Reply reply : replies) {
      reply.sketches().set(index, reply.sketches().get(index).keeping(kept::get));
    }
  }
}
