package reach.question;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import reach.sketch.Arc;
import reach.sketch.Households;
import reach.sketch.Sharding;

class RequestSplitterTest {
  @Test
  void eachGroupGetsItsOwnHouseholdsInTheSameBytesThroughAnyHub() {
    Random random = new Random(1);
    Sharding sharding = new Sharding(600, 10);
    Households listed =
        new Households(
            random.longs(200, 0, Arc.CIRCLE).toArray(),
            random.ints(200, 0, Integer.MAX_VALUE).toArray());
    Question known = new Question.Known(listed);
    Question other = new Question.Growth(3, new Segments.All());
    var whole = new RequestSplitter(new Request(7, List.of(other, known)).toBytes(), sharding);
    var hub = new RequestSplitter(whole.forGroups(2, 6), sharding);

    for (int group = 2; group < 6; group++) {
      int own = group;
      assertThat(hub.forGroups(group, group + 1)).isEqualTo(whole.forGroups(group, group + 1));
      List<Question> got = Request.read(hub.forGroups(group, group + 1)).questions();
      assertThat(got.getFirst()).isEqualTo(other);
      assertThat(got.getLast().listed().placements())
          .isEqualTo(
              Arrays.stream(listed.placements()).filter(p -> sharding.groupOf(p) == own).toArray());
    }
  }
}
