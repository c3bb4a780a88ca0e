package reach.store;

import java.util.ArrayList;
import java.util.List;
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
    for (Question question : request.questions()) {
      switch (question) {
        case Question.Sample sample -> sketches.add(answers.sample(sample));
        case Question.Count count -> tallies.add(answers.count(count));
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

  /// A count also shows who is left uncovered, which is what a probe asks about next.
  private Tally count(Question.Count question) {
    AudienceScan audience = scan(question.audience(), question.arc());
    Counter counter = new Counter(question.segments(), view.households);
    Tally tally = counter.count(audience, selectors.of(question.segments()));
    scannedPairs += audience.scannedPairs();
    if (question.segments() instanceof Segments.Ranked(int[] segments)) {
      Crowd crowd = audience.crowd();
      double sampled = Math.max(1, question.arc().rate() * view.households);
      crowds.add(crowd);
      if (isSampled(question.audience().without(segments), question.arc())) {
        crowds.add(crowd.without(segments, counter.counted, counter.total() / sampled));
      }
    }
    return tally;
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
