package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import reach.api.PlanRequest;
import reach.api.ReachRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.client.ReachClient;

/// Made-up questions and changes for [PrepareCommand]. The cache keeps a profile only of code that
/// ran often enough to be optimised, so they are many, and of the usual kinds.
final class Practice {
  private static final int HOUSEHOLDS = 300_000;
  private static final int BATCH_HOUSEHOLDS = 50_000;
  private static final int CHANGED_HOUSEHOLDS = 200;
  private static final int SEGMENTS = 3_000;
  private static final int MOST_SEGMENTS_EACH = 8;
  private static final int PROVIDERS = 8;
  private static final int TURNS = 400;
  private static final int TURNS_A_CHANGE = 4;
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final When NOW = new When(null, null, (int) PATIENCE.toMillis());

  private Practice() {}

  static void load(ReachClient client) {
    for (int first = 0; first < HOUSEHOLDS; first += BATCH_HOUSEHOLDS) {
      client.ingest(pairs(new SplittableRandom(first), first, BATCH_HOUSEHOLDS), PATIENCE);
    }
  }

  static void ask(ReachClient client) {
    IntStream.range(0, TURNS).parallel().forEach(turn -> take(client, turn));
  }

  private static void take(ReachClient client, int turn) {
    var random = new SplittableRandom(turn);
    if (turn % TURNS_A_CHANGE == 0) {
      client.ingest(pairs(random, random.nextInt(HOUSEHOLDS), CHANGED_HOUSEHOLDS), PATIENCE);
    }
    client.reach(new ReachRequest(some(random, 20), target(random), random.nextBoolean(), NOW));
    List<String> none = List.of();
    var provider = new Selection(List.of(provider(random.nextInt(PROVIDERS))), none);
    Selection candidates =
        switch (random.nextInt(3)) {
          case 0 -> provider;
          case 1 -> new Selection(none, some(random, 100));
          default -> null;
        };
    client.plan(
        new PlanRequest(
            1 + random.nextInt(random.nextInt(8) == 0 ? 300 : 30),
            candidates,
            candidates == null && random.nextBoolean() ? provider : Selection.NONE,
            candidates == null && random.nextInt(4) == 0 ? List.of(DemoMarket.HOMEOWNERS) : none,
            target(random),
            /* exact= */ random.nextInt(8) == 0,
            /* compare= */ random.nextInt(8) == 0,
            NOW));
  }

  private static Target target(SplittableRandom random) {
    List<String> none = List.of();
    return switch (random.nextInt(6)) {
      case 0 -> new Target(some(random, 1), none, none);
      case 1 -> new Target(none, some(random, 3), none);
      case 2 -> new Target(none, none, some(random, 2));
      default -> Target.EVERYONE;
    };
  }

  private static byte[] pairs(SplittableRandom random, int first, int households) {
    var csv = new StringBuilder("segment,household\n");
    for (int household = first; household < first + households; household++) {
      for (String segment : some(random, 1 + random.nextInt(MOST_SEGMENTS_EACH))) {
        csv.append(segment).append(",h-").append(household).append('\n');
      }
    }
    return csv.toString().getBytes(UTF_8);
  }

  /// Up to so many segments, by Zipf's law.
  private static List<String> some(SplittableRandom random, int most) {
    return random
        .doubles(most)
        .mapToInt(share -> (int) Math.pow(SEGMENTS, share))
        .distinct()
        .mapToObj(rank -> provider(rank % PROVIDERS) + rank)
        .toList();
  }

  private static String provider(int number) {
    return "provider-" + number + "/";
  }
}
