package reach.plan;

import java.nio.file.*;
import java.util.*;
import reach.study.Lab;

/// Random catalogs near the dual bound's limit: a family of bands among segments whose sizes fall.
public final class GateSweep {
  public static void main(String[] args) throws Exception {
    for (int seed = Integer.parseInt(args[1]); seed < Integer.parseInt(args[2]); seed++) {
      var random = new SplittableRandom(seed);
      var data = new SetSystem();
      int n = (int) (100_000 * Math.pow(3, random.nextDouble()));
      int[] all = data.fresh(n);
      int k = (int) (8 * Math.pow(30, random.nextDouble()));
      int size = (int) (n * (0.2 + 1.8 * random.nextDouble()) / k);
      int count = Math.min(3_000_000 / size, k * random.nextInt(4, 40));
      double fall = random.nextInt(4) == 0 ? 0 : 0.3 * Math.pow(random.nextDouble(), 2);
      double skew = random.nextBoolean() ? 1 : 1 + random.nextDouble();
      for (int i = 0; i < count; i++) {
        int length = (int) (size * Math.pow(1 + 10.0 * i / k, -fall));
        data.add("m/other/" + i, random.doubles(length).mapToInt(u -> (int) (n * Math.pow(u, skew))).toArray());
      }
      int[] order = all.clone();
      it.unimi.dsi.fastutil.ints.IntArrays.shuffle(order, new Random(seed));
      int graded = random.nextInt(2, Math.max(3, k / 2)), bands = random.nextInt(k / 3, k + 1);
      for (int band = 0, covered = 0, length = 0; band < bands; band++) {
        if (band <= graded) {
          double rival = size * Math.pow(1 + 2.0 * band / k, -fall), lost = rival * covered / n;
          length = (int) (rival - lost + 4.5 * Math.sqrt(lost)) + 1;
        }
        if (covered + length > n) break;
        data.add("m/band/" + band, Arrays.copyOfRange(order, covered, covered + length));
        covered += length;
      }
      int towns = random.nextBoolean() ? 0 : random.nextInt(1, 12);
      for (int town = 0; town < towns; town++) data.add("m/town/" + town, data.fresh((int) (size * (1 + 0.05 * k * random.nextDouble()))));
      data.add("bought", data.fresh(50));
      Path dir = Files.createTempDirectory(Path.of(args[0]), "c");
      try (Lab lab = new Lab(data.source(), dir)) {
        for (int spec = 0; spec < 6; spec++) {
          Ask ask = Ask.plan(k + towns).from("m/");
          var request = (spec % 2 == 0 ? ask : ask.noneOf("bought")).request();
          Lab.Score score = lab.score(request, Ask.seeded(1000L * seed + spec));
          System.out.printf("%d %d %.4f %d %d%n", seed, spec, score.quality(), score.answer().sketch().scannedPairs(), score.answer().sketch().rounds());
        }
      }
      try (var files = Files.walk(dir)) { for (Path f : files.sorted(Comparator.reverseOrder()).toList()) Files.delete(f); }
    }
    System.exit(0);
  }
}
