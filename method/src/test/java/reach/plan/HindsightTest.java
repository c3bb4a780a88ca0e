package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HindsightTest {
  private static final double PAIRS = 2e9;

  /// This is what makes one bound hold for all of them at once.
  @Test
  void theChancesOfAllListsOfOneLengthAddUpToAtMostOne() {
    int[] sizes = new SplittableRandom(1).ints(12, 1, 1_000_000).toArray();
    double[] sums = new double[sizes.length + 1];
    for (int list = 1; list < 1 << sizes.length; list++) {
      double nats = Hindsight.ofList(among(sizes, list), IntStream.of(sizes).sum()).nats();
      sums[Integer.bitCount(list)] += Math.exp(-nats);
    }

    assertThat(IntStream.range(1, sums.length).mapToDouble(length -> sums[length]))
        .allMatch(sum -> sum > 0 && sum <= 1);
  }

  @Test
  void candidatesHaveRoomForAnyTwoPlansOfThem() {
    int[] sizes = new SplittableRandom(2).ints(12, 1, 1_000_000).toArray();
    Hindsight ofCandidates = Hindsight.ofCandidates(sizes, 3, PAIRS);

    assertThat(ofCandidates.nats()).isLessThan(ofList(sizes).nats());
    for (int plan = 0; plan < 1 << sizes.length; plan++) {
      if (Integer.bitCount(plan) <= 3) {
        assertThat(2 * Hindsight.ofList(among(sizes, plan), PAIRS).nats())
            .isLessThanOrEqualTo(ofCandidates.nats() + 1e-9);
      }
    }
  }

  /// The picks come of them, however small they are.
  @Test
  void candidatesKeepTheirRoomInAnyCount() {
    Hindsight ofCandidates = Hindsight.ofCandidates(new int[] {5, 5, 5}, 3, PAIRS);

    assertThat(Hindsight.ofAll(List.of(ofCandidates, ofList(7))).among(1e7, 0.01).nats())
        .isGreaterThanOrEqualTo(ofCandidates.nats());
  }

  @Test
  void aLargeSegmentWasTheLuckiestOfFewer() {
    assertThat(ofList(2_000_000).nats()).isBetween(Math.log(1_000), Math.log(2_000));
    assertThat(Hindsight.ofList(IntStream.of(2_000_000), Double.POSITIVE_INFINITY).nats())
        .isGreaterThan(Math.log(100_000_000));
  }

  @Test
  void onlyTheSmallNamesDropOutOfALargeCount() {
    Hindsight large = ofList(3_000_000, 2_000_000);
    Hindsight all = Hindsight.ofAll(List.of(large, ofList(40, 10, 90, 30)));

    assertThat(all.nats()).isGreaterThan(large.nats() + 60);
    assertThat(all.among(10_000_000, 0.02).nats()).isBetween(large.nats(), large.nats() + 3);
    assertThat(all.among(100, 0.02).nats()).isEqualTo(all.nats());
  }

  /// Of 100M segments with one household each, a million lie on any sample of 1%.
  @Test
  void thereIsRoomForTinySegmentsThatAllLieOnTheSample() {
    Hindsight tiny = ofList(IntStream.generate(() -> 1).limit(3_000).toArray());
    double deviation = Math.sqrt(10_000_000 * 0.01);

    assertThat(tiny.among(10_000_000, 0.01).deviations(3) * deviation)
        .isGreaterThan(3_000 + 3 * deviation);
  }

  @Test
  void theOrderOfListsAndNamesDoesNotMatter() {
    assertThat(Hindsight.ofAll(Stream.of(ofList(7, 900, 31), ofList(7, 12)).toList()))
        .isEqualTo(Hindsight.ofAll(Stream.of(ofList(12, 7), ofList(31, 7, 900)).toList()));
  }

  private static Hindsight ofList(int... sizes) {
    return Hindsight.ofList(IntStream.of(sizes), PAIRS);
  }

  private static IntStream among(int[] sizes, int bits) {
    return IntStream.range(0, sizes.length).filter(i -> (bits >> i & 1) == 1).map(i -> sizes[i]);
  }
}
