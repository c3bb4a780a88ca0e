package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/// Scoring models that are correlated with income, each cut into equal bands, and questions about
/// them. One model's bands are disjoint, so each that greedy takes favours the others.
final class ScoreCatalog {
  private static final List<Integer> TARGET_PERCENTS = List.of(25, 50, 80);

  final SetSystem data = new SetSystem();

  private final Random random;
  private final int bands;

  /// @param crossed whether a model has fewer bands, and splits each by an unrelated attribute
  ScoreCatalog(
      long seed, int households, int models, int bands, double correlation, boolean crossed) {
    this.bands = bands;
    random = new Random(seed);
    int[] all = data.fresh(households);
    double[] incomes = Arrays.stream(all).mapToDouble(_ -> random.nextGaussian()).toArray();
    double own = Math.sqrt(1 - correlation * correlation);
    for (int model = 0; model < models; model++) {
      int[] order =
          ascending(
              Arrays.stream(incomes)
                  .map(income -> correlation * income + own * random.nextGaussian())
                  .toArray());
      if (crossed) {
        addCrossed(model, order);
      } else {
        for (int band = 0; band < bands; band++) {
          data.add(name(band, model), part(order, band, bands));
        }
      }
    }
    int[] byIncome = ascending(incomes);
    for (int percent : TARGET_PERCENTS) {
      int count = households * percent / 100;
      data.add("rich/" + percent, Arrays.copyOfRange(byIncome, households - count, households));
      data.add("any/" + percent, Arrays.copyOf(IntArrays.shuffle(all, random), count));
    }
  }

  /// The next question, for a fifth to all of a model's bands.
  Ask ask() {
    Ask ask = Ask.plan(random.nextInt(bands / 5, bands + 1)).from("m/");
    int percent = TARGET_PERCENTS.get(random.nextInt(TARGET_PERCENTS.size()));
    return random.nextInt(8) == 0
        ? ask
        : ask.allOf((random.nextBoolean() ? "rich/" : "any/") + percent);
  }

  private void addCrossed(int model, int[] order) {
    int coarse = List.of(5, 7, 10).get(random.nextInt(3));
    int kinds = bands / coarse;
    for (int band = 0; band < coarse; band++) {
      int[] households = part(order, band, coarse);
      int[] kindOf = random.ints(households.length, 0, kinds).toArray();
      for (int kind = 0; kind < kinds; kind++) {
        int wanted = kind;
        data.add(
            name(band * kinds + kind, model),
            IntStream.range(0, households.length)
                .filter(i -> kindOf[i] == wanted)
                .map(i -> households[i])
                .toArray());
      }
    }
  }

  private static String name(int band, int model) {
    return "m/%03d/%02d".formatted(band, model);
  }

  private static int[] part(int[] order, int part, int parts) {
    return Arrays.copyOfRange(
        order, order.length * part / parts, order.length * (part + 1) / parts);
  }

  private static int[] ascending(double[] scores) {
    int[] order = IntStream.range(0, scores.length).toArray();
    IntArrays.mergeSort(order, (a, b) -> Double.compare(scores[a], scores[b]));
    return order;
  }
}
