package reach.generate;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;
import reach.generate.market.Market;
import reach.generate.market.Shape;

class GeneratorTest {
  private static IntArrayList row(Generator data, int household) {
    IntArrayList row = new IntArrayList();
    data.segmentsOf(household, row);
    return row;
  }

  /// If this fails, figures are no longer comparable with earlier ones: raise `RunFile`'s version.
  @ParameterizedTest
  @CsvSource({
    "CLASSIC_WIDE, 3528414541",
    "CLASSIC_DEEP, 2306269075",
    "WIDE, 286858557",
    "DEEP, 1700323515",
    "SPARSE, 275035536",
    "FLAT, 616870267",
    "SMALL, 1263966666"
  })
  void dataNeverChanges(Shape shape, long checksum) {
    Recipe recipe = new Recipe(shape, 1, 100_000);
    Generator data = recipe.generator();
    CsvBuffer csv = new CsvBuffer(data);
    data.chunks(recipe.order(), 100_000).write(0, csv);
    data.feed(recipe.liveOrder(), 10_000).batch(3, csv);
    CRC32 crc = new CRC32();
    crc.update(csv.toBytes());
    assertThat(crc.getValue()).isEqualTo(checksum);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC_WIDE", "CLASSIC_DEEP"})
  void classicHouseholdDependsOnTheSeedAndNotTheSize(Shape shape) {
    IntArrayList row = row(Generator.of(shape, 5, 100_000), 17);
    assertThat(row.equals(row(Generator.of(shape, 5, 5_000_000_000L), 17))).isTrue();
    assertThat(row.equals(row(Generator.of(shape, 6, 100_000), 17))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC_WIDE, 250000", "CLASSIC_DEEP, 25000"})
  void classicDataHasTheStatedSizeAndSkew(Shape shape, int giantPeriod) {
    Generator data = Generator.of(shape, 2, (long) (giantPeriod * shape.meanDegree));
    int giant = data.firstFrom(Market.MASS);
    long pairs = 0;
    int inGiant = 0;
    IntArrayList row = new IntArrayList();
    for (int household = 0; household < data.households(); household++) {
      data.segmentsOf(household, row);
      pairs += row.size();
      inGiant += row.contains(giant) ? 1 : 0;
    }
    assertThat((double) pairs / data.households()).isCloseTo(shape.meanDegree, withinPercentage(3));
    assertThat(inGiant).isCloseTo(data.households() / 3, withinPercentage(5));
    assertThat(row(data, giantPeriod / 2).size())
        .isCloseTo(data.segments() / 20, withinPercentage(1));
  }

  @ParameterizedTest
  @CsvSource({"CLASSIC_WIDE, 250000", "CLASSIC_DEEP, 25000"})
  void classicHouseholdListsEachSegmentOnce(Shape shape, int giantPeriod) {
    Generator data = Generator.of(shape, 3, 1);
    for (int household : IntStream.range(-100, 100).map(h -> h + giantPeriod / 2).toArray()) {
      IntArrayList row = row(data, household);
      assertThat(new IntOpenHashSet(row).size()).isEqualTo(row.size());
    }
  }

  @ParameterizedTest
  @EnumSource(Shape.class)
  void segmentOrderIsIdOrder(Shape shape) {
    Generator data = Generator.of(shape, 1, 1);
    for (int segment = 1; segment < data.segments(); segment += segment < 1_500_000 ? 1 : 997) {
      String id = data.name(segment);
      if (data.name(segment - 1).compareTo(id) >= 0 || data.find(id) != segment) {
        throw new AssertionError(id + " is out of place at " + segment);
      }
    }
    assertThat(List.of("", "geo/region/9", "geo/region/01", "geo/region/x", "none/1"))
        .allMatch(id -> data.find(id) == -1);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLASSIC_WIDE", "CLASSIC_DEEP"})
  void classicLiveBatchMixesNewHouseholdsFurtherPairsAndRepeats(Shape shape) {
    Generator data = Generator.of(shape, 4, 10_000_000);
    LiveFeed feed = data.feed(Order.HOUSEHOLD, 50_000);
    int[] counts = new int[3];
    IntArrayList row = new IntArrayList();
    int[] rowOf = {-1};
    feed.batch(
        7,
        (segment, household) -> {
          if (household != rowOf[0]) {
            rowOf[0] = household;
            data.segmentsOf(household, row);
          }
          counts[household >= feed.householdsAfter(7) ? 0 : row.contains(segment) ? 2 : 1]++;
        });
    assertThat(Arrays.stream(counts).sum()).isEqualTo(50_000);
    assertThat(counts[0]).isBetween(10_000, 37_500);
    assertThat(counts[1]).isGreaterThan(10_000);
    assertThat(counts[2]).isBetween(1_000, 4_000);
  }

  @Test
  void partsOfTheCommandAddUpToTheDataSet(@TempDir Path folder) throws IOException {
    List<String> written = new ArrayList<>();
    for (int part = 0; part < 2; part++) {
      Path file = folder.resolve(part + ".csv");
      new CommandLine(new GenerateCommand())
          .execute("--pairs=0.25M", "--seed=9", "--part=" + part + "/2", "--out=" + file);
      List<String> lines = Files.readAllLines(file, US_ASCII);
      assertThat(lines.getFirst()).isEqualTo("segment,household");
      written.addAll(lines.subList(1, lines.size()));
    }
    Generator data = Generator.of(Shape.WIDE, 9, 250_000);
    List<String> expected = new ArrayList<>();
    for (int household = 0; household < data.households(); household++) {
      for (int segment : row(data, household).toIntArray()) {
        expected.add(data.name(segment) + "," + Generator.householdId(household));
      }
    }
    assertThat(written.stream().sorted().toList()).isEqualTo(expected.stream().sorted().toList());
  }

  @Test
  void partsResumeAboveAFloorWithoutMeeting() {
    assertThat(IntStream.range(0, 3).mapToLong(i -> new Part(i, 3).item(7, 0)))
        .containsExactly(9L, 7L, 8L);
    assertThat(new Part(1, 3).item(0, 2)).isEqualTo(7);
  }
}
