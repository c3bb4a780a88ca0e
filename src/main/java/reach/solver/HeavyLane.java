package reach.solver;

import java.util.List;
import reach.plan.Shards;
import reach.question.Question;
import reach.question.Reply;

/// Moves a query to the heavy lane before it asks for a sketch that takes much memory.
record HeavyLane(Shards shards, Slots.Slot slot) implements Shards.Filter {
  private static final int HEAVY_PAIRS = 2_500_000;

  @Override
  public List<Reply> ask(List<Question> questions) {
    if (questions.stream()
        .anyMatch(q -> q instanceof Question.Sample sample && mostPairs(sample) > HEAVY_PAIRS)) {
      slot.becomeHeavy();
    }
    return shards.ask(questions);
  }

  /// A sample of whole rows states only each group's share, which is a few times a fair one.
  private long mostPairs(Question.Sample sample) {
    return Math.max(sample.budget(), (long) sample.share() * groups() / 4);
  }
}
