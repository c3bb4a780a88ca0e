package reach.plan;

import static reach.plan.SetSystem.some;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import reach.sketch.SketchSpec;

/// A seeded catalog of segments that lie in one area, with a question about it and any allowed
/// spec. Many are disjoint, and the area may be named by nested segments, so that a guess from
/// sizes is far out and shortlists fill up with households.
final class LocalCatalog {
  final SetSystem data = new SetSystem();
  final Ask ask;
  final SketchSpec spec;

  private final SplittableRandom random;
  private final int[] area;
  private final int[] elsewhere;
  private int segments;

  /// @param scale how many times smaller than the product's the budgets will be
  LocalCatalog(long seed, int scale) {
    random = new SplittableRandom(seed);
    area =
        data.fresh(between(random.nextInt(4) == 0 ? 200 : 2_000_000 / scale, 12_000_000 / scale));
    elsewhere = data.fresh(between(area.length, 24_000_000 / scale));
    data.add("geo/elsewhere", elsewhere);
    int k = between(random.nextInt(3) == 0 ? 1 : 2_000 / scale, 10_000 / scale + 1);
    for (int families = random.nextInt(1, 4); families > 0; families--) {
      addPlaces(Math.min(area.length, between(1 + k / 2, 4 * k + 1)), scale);
    }
    for (int tail = random.nextInt(4) == 0 ? 300_000 / scale : 0; tail > 0; tail--) {
      data.add("s/" + segments++, some(area, 1, random));
    }
    ask = Ask.plan(k).from("s/");
    String[] versions =
        IntStream.range(0, random.nextInt(1, 6)).mapToObj(i -> "geo/" + i).toArray(String[]::new);
    for (int i = 0; i < versions.length; i++) {
      data.add(versions[i], area, Arrays.copyOf(elsewhere, 7 * i));
    }
    switch (random.nextInt(6)) {
      case 0 -> {}
      case 1 -> ask.noneOf("geo/elsewhere");
      case 2 -> ask.anyOf(versions);
      default -> ask.allOf(versions);
    }
    if (random.nextInt(4) == 0) {
      int count = random.nextInt(1, Math.min(k, segments) + 1);
      ask.including(IntStream.range(0, count).mapToObj(i -> "s/" + i).toArray(String[]::new));
    }
    spec =
        random.nextBoolean()
            ? Ask.seeded(seed)
            : new SketchSpec(
                seed,
                anyOf(100, 1_000_000),
                anyOf(1, 4_096),
                anyOf(1_000, SketchSpec.MAX_SKETCH_PAIRS),
                SketchSpec.SOLVER_VERSION);
  }

  /// Cuts a stretch of the area into places. They may share a core, reach outside, or have copies.
  private void addPlaces(int count, int scale) {
    int length = random.nextBoolean() ? area.length : between(count, area.length);
    int from = random.nextInt(area.length - length + 1);
    int each = length / count;
    double spread = random.nextBoolean() ? 0 : random.nextDouble();
    int outside = random.nextBoolean() ? 0 : between(1, 2 * each);
    int most = Math.min(area.length, 20_000_000 / scale / count);
    int[] core = some(area, random.nextInt(4) == 0 ? between(1, most) : 0, random);
    int copies = random.nextInt(4) == 0 ? random.nextInt(2, 4) : 1;
    for (int place = 0; place < count; place++) {
      int start = from + place * each;
      int size = (int) Math.ceil(each * (1 - spread * random.nextDouble()));
      int[] own = Arrays.copyOfRange(area, start, start + size);
      for (int copy = 0; copy < copies; copy++) {
        data.add("s/" + segments++, own, core, some(elsewhere, outside, random));
      }
    }
  }

  /// Often one end of the range.
  private int anyOf(int low, int high) {
    return switch (random.nextInt(4)) {
      case 0 -> low;
      case 1 -> between(low, high);
      default -> high;
    };
  }

  /// Evenly on a log scale.
  private int between(int low, int high) {
    return (int) (low * Math.pow((double) high / low, random.nextDouble()));
  }
}
