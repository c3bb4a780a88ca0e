package reach.plan;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.LongStream;
import reach.question.Question;
import reach.sketch.Arc;

/// A page that is an arc. Parts of an arc hold different households, so their sketches merge just
/// as those of groups do.
///
/// @param sketchOn makes the question for an arc and a group's share of the weight
/// @param talliesOn makes the questions that go with it
public record Stretch(
    Arc arc, BiFunction<Arc, Integer, Question> sketchOn, Function<Arc, List<Question>> talliesOn)
    implements Source.Page {
  public Stretch(Arc arc, BiFunction<Arc, Integer, Question> sketchOn) {
    this(arc, sketchOn, _ -> List.of());
  }

  @Override
  public Question sketch(int maxWeight) {
    return sketchOn.apply(arc, maxWeight);
  }

  @Override
  public List<Question> tallies() {
    return talliesOn.apply(arc);
  }

  @Override
  public List<Stretch> split(int parts) {
    long count = Math.clamp(arc.length(), 1, parts);
    return LongStream.range(0, count)
        .mapToObj(part -> new Stretch(arc.part(part, count), sketchOn, talliesOn))
        .toList();
  }
}
