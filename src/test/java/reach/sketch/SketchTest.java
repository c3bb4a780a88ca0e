package reach.sketch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import reach.base.Reason;
import reach.base.WireReader;
import reach.base.WireWriter;

class SketchTest {
  private record Pair(Household household, int label) {}

  @Property(seed = "1", tries = 200)
  void holdsTheLowestLabelsOfEachSampledHousehold(@ForAll long seed) {
    Random random = new Random(seed);
    Sketch.Terms terms = terms(random);
    List<Pair> pairs = pairs(random);
    SortedMap<Household, SortedSet<Integer>> rows =
        new TreeMap<>(
            Comparator.comparingLong((Household h) -> terms.arc().hashOf(h.position()))
                .thenComparingInt(Household::placement));
    for (Pair pair : pairs) {
      if (terms.arc().hashOf(pair.household.position()) < terms.arc().length()) {
        rows.computeIfAbsent(pair.household, _ -> new TreeSet<>()).add(pair.label);
      }
    }
    Sketch sketch = build(terms, pairs);
    assertThat(sketch.households()).isEqualTo(rows.size());
    int row = 0;
    for (SortedSet<Integer> labels : rows.values()) {
      assertThat(Arrays.copyOfRange(sketch.labels, sketch.starts[row], sketch.starts[row + 1]))
          .isEqualTo(labels.stream().limit(terms.cap()).mapToInt(label -> label).toArray());
      row++;
    }
    assertThat(bytes(Sketch.read(new WireReader(bytes(sketch))))).isEqualTo(bytes(sketch));
  }

  @Property(seed = "2", tries = 200)
  void mergesOfAnySplitInAnyOrderEqualTheSketchOfTheWhole(@ForAll long seed) {
    Random random = new Random(seed);
    Sketch.Terms terms = terms(random);
    List<Pair> pairs = pairs(random);
    List<List<Pair>> split = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Pair pair : pairs) {
      random.ints(1 + random.nextInt(2), 0, 3).forEach(part -> split.get(part).add(pair));
    }
    byte[] whole = bytes(build(terms, pairs));
    for (String order : List.of("012", "021", "102", "120", "201", "210")) {
      Sketch[] parts =
          order.chars().mapToObj(i -> build(terms, split.get(i - '0'))).toArray(Sketch[]::new);
      assertThat(bytes(merge(parts))).isEqualTo(whole);
      assertThat(bytes(merge(merge(parts[0], parts[1]), parts[2]))).isEqualTo(whole);
      assertThat(bytes(merge(parts[0], merge(parts[1], parts[2])))).isEqualTo(whole);
      assertThat(bytes(merge(merge(parts), parts[0], merge(parts)))).isEqualTo(whole);
    }
  }

  @Property(seed = "3", tries = 200)
  void loweringTheThresholdEqualsSamplingAtIt(@ForAll long seed) {
    Random random = new Random(seed);
    Sketch.Terms terms = terms(random);
    List<Pair> pairs = pairs(random);
    int budget = 1 + random.nextInt(300);
    Sketch cut = build(terms, pairs).within(budget);
    assertThat(cut.cost(budget)).isLessThanOrEqualTo(budget);
    assertThat(bytes(cut)).isEqualTo(bytes(build(cut.terms(), pairs)));
    if (!cut.terms().equals(terms)) {
      assertThat(build(terms.withLength(cut.arc().length() + 1), pairs).cost(budget))
          .isGreaterThan(budget);
    }
  }

  @Test
  void differentTermsAreRefusedEvenFromAnEmptySketch() {
    Arc arc = Arc.whole(1).atRate(0.5);
    List<Pair> pairs = pairs(new Random(4));
    Sketch sketch = build(new Sketch.Terms(arc, 4, 9), pairs);
    for (Sketch.Terms other :
        List.of(
            new Sketch.Terms(Arc.whole(2).atRate(0.5), 4, 9),
            new Sketch.Terms(arc.atRate(0.25), 4, 9),
            new Sketch.Terms(arc, 5, 9),
            new Sketch.Terms(arc, 4, 10))) {
      for (Sketch part : List.of(build(other, pairs), build(other, List.of()))) {
        assertThatThrownBy(() -> merge(sketch, part))
            .hasFieldOrPropertyWithValue("reason", Reason.MISMATCH)
            .hasMessageContainingAll(sketch.terms().toString(), other.toString());
        assertThatThrownBy(() -> merge(part, sketch))
            .hasFieldOrPropertyWithValue("reason", Reason.MISMATCH);
      }
    }
  }

  @Test
  void idsThatCollideAsNumbersAreDifferentHouseholds() {
    assertThat(
            Stream.of(
                    "1",
                    "01",
                    "4294967297",
                    "9007199254740992",
                    "9007199254740993",
                    "12345678901234567890123456789012345678")
                .map(id -> Household.of(id).position()))
        .doesNotHaveDuplicates();
  }

  private static Sketch.Terms terms(Random random) {
    return new Sketch.Terms(
        Arc.whole(random.nextLong()).atRate(1.2 * random.nextDouble()),
        random.nextInt(4) == 0 ? Sketch.UNCAPPED : 1 + random.nextInt(6),
        7);
  }

  /// Households come in twos that differ only in placement.
  private static List<Pair> pairs(Random random) {
    int households = 1 + random.nextInt(100);
    return Stream.generate(
            () ->
                new Pair(
                    new Household(
                        Household.of("h" + random.nextInt(households)).position(),
                        random.nextInt(2)),
                    random.nextInt(30) << 20))
        .limit(random.nextInt(800))
        .toList();
  }

  private static Sketch build(Sketch.Terms terms, List<Pair> pairs) {
    SketchBuilder builder = new SketchBuilder(terms);
    for (Pair pair : pairs) {
      builder.add(
          pair.household.position(), pair.household.placement(), new int[] {pair.label}, 0, 1);
    }
    return builder.build();
  }

  private static Sketch merge(Sketch... parts) {
    return Sketch.merge(List.of(parts));
  }

  private static byte[] bytes(Sketch sketch) {
    WireWriter out = new WireWriter();
    sketch.write(out);
    return out.toBytes();
  }
}
