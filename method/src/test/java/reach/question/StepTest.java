package reach.question;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import reach.wire.WireReader;
import reach.wire.WireWriter;

class StepTest {
  @Property(tries = 100, seed = "1")
  void mergedStepsHoldExactlyTheirGroupsChanges(@ForAll long seed) {
    Random random = new Random(seed);
    TreeMap<Integer, Integer> all = new TreeMap<>();
    long households = 0;
    List<Step> parts = new ArrayList<>();
    for (int group = 0; group < 3; group++) {
      var sums = new Tally.Builder();
      for (int segment : random.ints(random.nextInt(30), 0, 50).sorted().distinct().toArray()) {
        int change = random.nextInt(-2, 3);
        sums.addEvenIfZero(segment, change);
        all.merge(segment, change, Integer::sum);
      }
      int gained = random.nextInt(-5, 6);
      households += gained;
      parts.add(sent(new Step(5, sums.build(gained))));
    }

    for (Step step : List.of(Step.merge(parts), sent(Step.merge(parts)))) {
      Map<Integer, Integer> found = new TreeMap<>();
      step.sums().forEach(found::put);
      assertThat(found).isEqualTo(all);
      assertThat(step.snapshot()).isEqualTo(5);
      assertThat(step.sums().households()).isEqualTo(households);
      assertThat(step.segmentLimit()).isEqualTo(all.isEmpty() ? 0 : all.lastKey() + 1);
    }
  }

  @Example
  void stepsOfDifferentSnapshotsAreNotMerged() {
    List<Step> steps = List.of(new Step(5, Tally.EMPTY), new Step(6, Tally.EMPTY));
    assertThatThrownBy(() -> Step.merge(steps)).hasMessageContaining("different snapshots");
  }

  private static Step sent(Step step) {
    WireWriter out = new WireWriter();
    step.write(out);
    return Step.read(new WireReader(out.toBytes()));
  }
}
