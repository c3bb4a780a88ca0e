package reach.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import reach.question.Audience;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Sketch;

/// Questions that travel together. They are sent when the first answer is taken.
final class Round {
  /// Added to each group's share of a budget, so that chance seldom costs another round.
  private static final int SHARE_SLACK = 2_500;

  private final Shards shards;
  private final List<Question> questions = new ArrayList<>();
  private final List<Reply> replies = new ArrayList<>();
  private final Map<Integer, Sketch> settled = new HashMap<>();
  private int sketches;
  private int tallies;

  Round(Shards shards) {
    this.shards = shards;
  }

  /// The merged sketch, at the highest threshold up to the arc's that is within the budget.
  Supplier<Sketch> sketch(Audience audience, Segments segments, Arc arc, int cap, int budget) {
    // A whole pool's rows are long and few, so the groups' shares of them vary more.
    double margin = segments instanceof Segments.Ranked ? 1.15 : 1.5;
    int share = share(budget, margin);
    return sketch(new Question.Sample(audience, segments, arc, cap, budget, share), budget);
  }

  /// The same of whole rows, on an arc that was cut to suit the budget. Each of hundreds of groups
  /// then has few rows, so none may count for more than a quarter of its share.
  Supplier<Sketch> rows(Audience audience, Arc arc, int budget) {
    int share = share(budget, 3);
    return sketch(
        new Question.Sample(audience, new Segments.All(), arc, Sketch.UNCAPPED, share, share),
        budget);
  }

  private int share(int budget, double margin) {
    return (int) Math.min(budget, margin * budget / shards.groups() + SHARE_SLACK);
  }

  private Supplier<Sketch> sketch(Question.Sample question, int budget) {
    questions.add(question);
    int index = sketches++;
    return () ->
        settled.computeIfAbsent(index, _ -> settle(question, budget, sketchesAt(replies(), index)));
  }

  /// The uncapped count of sampled households, each under the first of the segments that holds it.
  Supplier<Counts> count(Audience audience, Segments segments, Arc arc) {
    int labels = segments instanceof Segments.Ranked(int[] numbers) ? numbers.length : 1;
    Supplier<long[]> sums = tally(new Question.Count(audience, segments, arc), labels);
    return () -> new Counts(sums.get(), arc);
  }

  /// Each segment's exact size.
  Supplier<long[]> sizes(int[] segments) {
    return tally(new Question.Growth(0, new Segments.Ranked(segments)), segments.length);
  }

  private Supplier<long[]> tally(Question question, int labels) {
    questions.add(question);
    int index = tallies++;
    return () -> {
      long[] sums = new long[labels];
      for (Reply reply : replies()) {
        reply.tallies().get(index).forEach((label, count) -> sums[label] += count);
      }
      return sums;
    };
  }

  private List<Reply> replies() {
    if (replies.isEmpty()) {
      replies.addAll(shards.ask(questions));
    }
    return replies;
  }

  /// Groups stop at their share, each at its own threshold. Below the lowest of those the merge is
  /// whole. If that does not yet show where the budget runs out, they are asked again for more, so
  /// the result is the same however the households are spread.
  private Sketch settle(Question.Sample question, int budget, List<Sketch> first) {
    for (List<Sketch> parts = first; ; ) {
      long whole = parts.stream().mapToLong(part -> part.arc().length()).min().orElseThrow();
      Sketch merged = Sketch.merge(parts.stream().map(part -> part.below(whole)).toList());
      if (whole == question.arc().length() || merged.cost(budget) > budget) {
        return merged.within(budget);
      }
      double costOfCircle =
          parts.stream().mapToDouble(part -> part.cost(budget) / part.arc().rate()).sum();
      double rate = Math.max(1.5 * budget / costOfCircle, 1.5 * merged.arc().rate());
      Arc arc = rate < question.arc().rate() ? question.arc().atRate(rate) : question.arc();
      var again =
          new Question.Sample(
              question.audience(), question.segments(), arc, question.cap(), budget, budget);
      parts = sketchesAt(shards.ask(List.of(again)), 0);
    }
  }

  private static List<Sketch> sketchesAt(List<Reply> replies, int index) {
    return replies.stream().map(reply -> reply.sketches().get(index)).toList();
  }
}
