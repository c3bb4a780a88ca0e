package reach.store;

import java.util.ArrayList;
import java.util.List;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Request;
import reach.question.Tally;
import reach.sketch.Sketch;

/// Answers a request from one view of a store.
final class Answers {
  private Answers() {}

  static Reply to(Request request, long digest, RunSet.View view, String identity) {
    long snapshot = request.snapshot();
    List<Sketch> sketches = new ArrayList<>();
    List<Tally> tallies = new ArrayList<>();
    Selectors selectors = new Selectors();
    long scannedPairs = 0;
    for (Question question : request.questions()) {
      switch (question) {
        case Question.Sample sample -> {
          AudienceScan audience =
              new AudienceScan(view, snapshot, sample.audience(), sample.arc(), selectors);
          sketches.add(Sampler.sample(audience, sample, selectors.of(sample.segments()), snapshot));
          scannedPairs += audience.scannedPairs();
        }
        case Question.Count count -> {
          AudienceScan audience =
              new AudienceScan(view, snapshot, count.audience(), count.arc(), selectors);
          tallies.add(
              Counter.count(
                  audience, count.segments(), selectors.of(count.segments()), view.households));
          scannedPairs += audience.scannedPairs();
        }
        case Question.Growth growth -> tallies.add(GrowthCounter.count(view, growth, snapshot));
      }
    }
    return new Reply(identity, snapshot, digest, scannedPairs, sketches, tallies);
  }
}
