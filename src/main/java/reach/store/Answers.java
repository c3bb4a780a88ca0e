package reach.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.question.Audience;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Request;
import reach.question.Segments;
import reach.question.Tally;
import reach.sketch.Arc;
import reach.sketch.Sketch;

/// Answers a request from one view of a store. For one thread.
final class Answers {
  private final RunSet.View view;
  private final long snapshot;
  private final List<Question> questions;
  private final Selectors selectors = new Selectors();
  private final List<Crowd> crowds = new ArrayList<>();
  private long scannedPairs;

  private Answers(RunSet.View view, Request request) {
    this.view = view;
    snapshot = request.snapshot();
    questions = request.questions();
  }

  static Reply to(
      Request request, long digest, RunSet.View view, RecentGrowth recent, String identity) {
    Answers answers = new Answers(view, request);
    List<Sketch> sketches = new ArrayList<>();
    List<Tally> tallies = new ArrayList<>();
    for (int i = 0; i < answers.questions.size(); i++) {
      switch (answers.questions.get(i)) {
        case Question.Sample sample -> sketches.add(answers.sample(sample));
        case Question.Count count -> {
          Arc sequel = answers.sequel(count, i + 1);
          Counter counter = answers.count(count, sequel == null ? 0 : sequel.length());
          tallies.add(counter.tally(0));
          if (sequel != null) {
            tallies.add(counter.tally(1));
            i++;
          }
        }
        case Question.Growth growth ->
            tallies.add(GrowthCounter.count(view.runs, recent, growth, request.snapshot()));
      }
    }
    return new Reply(identity, request.snapshot(), digest, answers.scannedPairs, sketches, tallies);
  }

  private Sketch sample(Question.Sample question) {
    AudienceScan audience = scan(question.audience(), question.arc());
    Sketch sketch = Sampler.sample(audience, question, selectors.of(question.segments()), snapshot);
    scannedPairs += audience.scannedPairs();
    return sketch;
  }

  /// The arc of the question at `next`, if that is the same count on the arc that follows.
  private @Nullable Arc sequel(Question.Count first, int next) {
    return next < questions.size()
            && questions.get(next)
                instanceof
                Question.Count(Audience audience, Segments.Ranked(int[] numbers), Arc arc)
            && audience.equals(first.audience())
            && first.segments() instanceof Segments.Ranked(int[] same)
            && Arrays.equals(numbers, same)
            && first.arc().hashOf(arc.start()) == first.arc().length()
            && arc.length() <= Arc.CIRCLE - first.arc().length()
        ? arc
        : null;
  }

  /// A count also shows who is left uncovered, which is what a probe asks about next.
  ///
  /// @param further the length after the question's arc to count as side 1
  private Counter count(Question.Count question, long further) {
    Arc arc = question.arc().withLength(question.arc().length() + further);
    AudienceScan audience = scan(question.audience(), arc);
    Counter counter = new Counter(question.segments(), view.households);
    counter.count(audience, selectors.of(question.segments()), question.arc().length());
    scannedPairs += audience.scannedPairs();
    if (question.segments() instanceof Segments.Ranked(int[] segments)) {
      Crowd crowd = audience.crowd();
      double sampled = Math.max(1, arc.rate() * view.households);
      crowds.add(crowd);
      if (isSampled(question.audience().without(segments), arc)) {
        crowds.add(crowd.without(segments, counter.counted, counter.total() / sampled));
      }
    }
    return counter;
  }

  private boolean isSampled(Audience audience, Arc within) {
    return questions.stream()
        .anyMatch(
            q ->
                q instanceof Question.Sample s
                    && s.audience().equals(audience)
                    && within.contains(s.arc()));
  }

  private AudienceScan scan(Audience audience, Arc arc) {
    Crowd known = crowds.stream().filter(c -> c.answers(audience, arc)).findFirst().orElse(null);
    return new AudienceScan(view, snapshot, audience, arc, selectors, known);
  }
}
