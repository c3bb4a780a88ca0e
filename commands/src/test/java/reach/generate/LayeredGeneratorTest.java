package reach.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reach.generate.market.Listing;
import reach.generate.market.Market;
import reach.generate.market.PairSink;
import reach.generate.market.Profiles;
import reach.generate.market.Shape;
import reach.generate.random.Dice;
import reach.generate.random.Permutation;

class LayeredGeneratorTest {
  private static long segment(long pair) {
    return pair >>> 32;
  }

  private static long household(long pair) {
    return (int) pair;
  }

  private static long[] pairs(Consumer<PairSink> writer) {
    LongArrayList pairs = new LongArrayList();
    writer.accept((segment, household) -> pairs.add(((long) segment << 32) | household));
    return pairs.toLongArray();
  }

  private static long[] loaded(Generator data, Order order) {
    Chunks chunks = data.chunks(order, 5_000);
    return pairs(sink -> IntStream.range(0, chunks.count()).forEach(c -> chunks.write(c, sink)));
  }

  /// The share of neighbouring pairs whose keys pass a comparison with this sign.
  private static double steps(long[] pairs, LongUnaryOperator key, int sign) {
    return IntStream.range(1, pairs.length)
            .filter(
                i -> Long.compare(key.applyAsLong(pairs[i]), key.applyAsLong(pairs[i - 1])) == sign)
            .count()
        / (double) pairs.length;
  }

  private static void assertInOrder(long[] pairs, Order order) {
    if (order == Order.SCATTERED) {
      assertThat(steps(pairs, LayeredGeneratorTest::segment, 0)).isLessThan(0.01);
      assertThat(steps(pairs, LayeredGeneratorTest::household, 0)).isLessThan(0.01);
    } else {
      assertThat(
              steps(
                  pairs,
                  order == Order.SEGMENT
                      ? LayeredGeneratorTest::segment
                      : LayeredGeneratorTest::household,
                  -1))
          .isZero();
    }
  }

  private static boolean isAudience(Generator data, int segment) {
    String id = data.name(segment);
    return Market.PROVIDERS.contains(id.substring(0, id.indexOf('/')));
  }

  @ParameterizedTest
  @EnumSource(names = {"WIDE", "DEEP", "SPARSE", "FLAT", "SMALL", "GENTLE", "LIKE", "CROWD"})
  void everyOrderHoldsTheSamePairsOnce(Shape shape) {
    Generator data = new Recipe(shape, 3, 2_000_000).withBands().generator();
    long[] expected = Arrays.stream(loaded(data, Order.HOUSEHOLD)).sorted().toArray();
    assertThat(steps(expected, pair -> pair, 0)).isZero();
    for (Order order : Order.values()) {
      long[] pairs = loaded(data, order);
      assertInOrder(pairs, order);
      Arrays.sort(pairs);
      assertThat(Arrays.mismatch(pairs, expected)).as("%s", order).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"WIDE", "DEEP", "SPARSE", "FLAT", "SMALL"})
  void hasTheStatedDegreeWithGiantsAndShortRows(Shape shape) {
    Generator data = Generator.of(shape, 4, 2_000_000_000);
    IntArrayList row = new IntArrayList();
    int[] giants = IntStream.range(0, data.households()).filter(data::isGiant).toArray();
    assertThat(giants).hasSize(300);
    data.segmentsOf(giants[0], row);
    assertThat(row.size()).isGreaterThanOrEqualTo(2_000_000);
    data.segmentsOf(giants[299], row);
    assertThat(row.size()).isGreaterThan(100_000);
    int[] degrees =
        IntStream.range(Profiles.BARE_PERIOD, Profiles.BARE_PERIOD + Profiles.COUNT)
            .filter(household -> !data.isGiant(household))
            .map(
                household -> {
                  data.segmentsOf(household, row);
                  return row.size();
                })
            .toArray();
    // The giants have the other 4%.
    assertThat(Arrays.stream(degrees).average().orElseThrow())
        .isCloseTo(0.96 * shape.meanDegree, withinPercentage(3));
    assertThat(Arrays.stream(degrees).filter(degree -> degree < 12).count()).isGreaterThan(80);
  }

  @Test
  void gentleDataHasLongRowsAndMostOfAMillionAudiencesWithinHalfOfTheLargest() {
    var data = (LayeredGenerator) Generator.of(Shape.GENTLE, 5, 200_000_000);
    int[] sizes =
        IntStream.range(0, data.segments())
            .filter(segment -> segment % 97 == 0 && isAudience(data, segment))
            .map(segment -> data.householdsOf(segment).length)
            .sorted()
            .toArray();
    int rank300 = sizes[sizes.length - 300 / 97];
    assertThat(Arrays.stream(sizes).average().orElseThrow() * 97 * sizes.length / data.households())
        .isGreaterThan(900);
    assertThat(97 * Arrays.stream(sizes).filter(size -> size > rank300 / 2).count())
        .isGreaterThan(500_000);
    // So 300 picks leave much uncovered.
    assertThat(300L * rank300).isLessThan(data.households() * 2L / 3);
  }

  @Test
  void likeDataHasMillionsOfSmallAudiencesOfOneSizeWithCopiesAndAThinTail() {
    var data = (LayeredGenerator) Generator.of(Shape.LIKE, 5, 200_000_000);
    int[] sizes = audienceCells(data);
    int median = sizes[sizes.length / 2];
    assertThat(sizes).hasSize(2_000_000);
    assertThat(median).isBetween(50, 100);
    assertThat(sizes[sizes.length / 1_000]).isGreaterThan((int) (0.9 * median));
    assertThat(Arrays.stream(sizes).filter(size -> size > 1.15 * median).count())
        .isBetween(50L, 500L);

    Listing listing = data.layers().getLast().listing();
    BitSet[] members = new BitSet[Market.FAMILY];
    for (int member = 0; member < members.length; member++) {
      members[member] = new BitSet();
      Arrays.stream(data.householdsOf(listing.segment(0, member))).forEach(members[member]::set);
    }
    assertThat(Arrays.stream(members).filter(other -> shared(members[0], other) > 0.7 * median))
        .hasSize(3);
  }

  @Test
  void crowdHasOverAMillionAudiencesOfWhichMostAreNearlyAsLargeAsThe300th() {
    var data = (LayeredGenerator) Generator.of(Shape.CROWD, 5, 200_000_000);
    int[] sizes = audienceCells(data);
    int rank300 = sizes[sizes.length - 300];
    assertThat(sizes).hasSize(1_200_000);
    assertThat((double) Arrays.stream(sizes).sum() / data.households())
        .isCloseTo(3_000, withinPercentage(10));
    assertThat((double) sizes[sizes.length / 2] / rank300).isBetween(0.7, 0.9);
  }

  /// Ascending. Nearly every cell of these shapes holds a pair.
  private static int[] audienceCells(LayeredGenerator data) {
    return IntStream.range(0, data.segments())
        .filter(segment -> isAudience(data, segment))
        .map(data::cells)
        .filter(cells -> cells > 0)
        .sorted()
        .toArray();
  }

  @Test
  void flatDataHasTensOfThousandsOfNearEqualLargestAudiences() {
    var data = (LayeredGenerator) Generator.of(Shape.FLAT, 5, 100_000_000);
    int[] large =
        IntStream.range(0, data.segments())
            .filter(segment -> data.cells(segment) > 0.015 * data.households())
            .filter(segment -> isAudience(data, segment))
            .filter(segment -> data.householdsOf(segment).length > 0.015 * data.households())
            .toArray();
    assertThat(large.length).isBetween(38_000, 42_000);
    assertThat(Arrays.stream(large).map(s -> data.householdsOf(s).length).max().orElseThrow())
        .isLessThan((int) (0.025 * data.households()));
    List<String> crowded = Market.CATEGORIES.subList(0, 3);
    assertThat(
            Arrays.stream(large)
                .filter(segment -> crowded.contains(data.name(segment).split("/", -1)[1]))
                .count())
        .isGreaterThan(large.length * 85L / 100);
  }

  @ParameterizedTest
  @EnumSource(Order.class)
  void liveBatchGrowsOldSegmentsAndAddsNewOnesAndNewHouseholds(Order order) {
    var data = (LayeredGenerator) Generator.of(Shape.WIDE, 6, 10_000_000);
    LiveFeed feed = data.feed(order, 20_000);
    long[] pairs = pairs(sink -> feed.batch(7, sink));
    assertThat(pairs).hasSize(20_000);
    assertInOrder(pairs, order);
    assertThat(
            Arrays.stream(pairs)
                .map(LayeredGeneratorTest::household)
                .filter(h -> h >= data.households()))
        .hasSize(2_000)
        .allMatch(household -> household < feed.householdsAfter(8));
    int[] launched =
        Arrays.stream(pairs)
            .mapToInt(p -> (int) (p >>> 32))
            .filter(s -> data.cells(s) == 0)
            .toArray();
    assertThat(launched.length).isBetween(2_000, 2_200);
    assertThat(Arrays.stream(launched).filter(s -> isAudience(data, s)).count())
        .isGreaterThanOrEqualTo(2_000);
  }

  @ParameterizedTest
  @EnumSource(Order.class)
  void providersBandsStayDisjointUnderLiveChangesAndMostlyAgree(Order order) {
    Generator data = new Recipe(Shape.WIDE, 3, 1_000_000).withBands().generator();
    int first = data.firstFrom("bands/tenure/");
    BitSet[] members = new BitSet[data.endOf("bands/tenure/") - first];
    Arrays.setAll(members, _ -> new BitSet());
    PairSink sink =
        (segment, household) -> {
          if (segment >= first && segment < first + members.length) {
            members[segment - first].set(household);
          }
        };
    Chunks chunks = data.chunks(order, 5_000);
    IntStream.range(0, chunks.count()).forEach(chunk -> chunks.write(chunk, sink));
    LiveFeed feed = data.feed(order, 20_000);
    IntStream.range(0, 20).forEach(batch -> feed.batch(batch, sink));

    assertThat(members).hasSize(8).anyMatch(band -> band.length() > data.households());
    for (int owners = 0; owners < members.length; owners += 2) {
      assertThat(members[owners].intersects(members[owners + 1])).isFalse();
    }
    long agreed = shared(members[0], members[2]) + shared(members[1], members[3]);
    long disputed = shared(members[0], members[3]) + shared(members[1], members[2]);
    assertThat(disputed).isBetween(1L, agreed / 10);
  }

  private static long shared(BitSet one, BitSet other) {
    return one.stream().filter(other::get).count();
  }

  @Test
  void permutationsCanBeUndoneAtEverySize() {
    for (int size = 1; size < 300; size++) {
      Permutation shuffle = new Permutation(size, new Dice(1, 1, size).bits());
      int[] all = IntStream.range(0, size).toArray();
      assertThat(Arrays.stream(all).map(shuffle::apply).sorted().toArray()).isEqualTo(all);
      assertThat(Arrays.stream(all).map(shuffle::apply).map(shuffle::invert).toArray())
          .isEqualTo(all);
    }
  }
}
