package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.change.Days;
import reach.gateway.TestGateway.Pair;
import reach.log.BlockParts;
import reach.sketch.Household;
import reach.store.engine.LsmStore;
import tools.jackson.databind.JsonNode;

/// Reverts and refreshes of a prefix among all other changes, beside a map of pairs to days.
class RevertModelTest extends WithStores {
  private static final List<String> PREFIXES = List.of("web/", "crm/");
  private static final int SEGMENTS = 4;
  private static final int HOUSEHOLDS = 80;

  private final Map<Pair, Integer> model = new HashMap<>();
  private final NavigableMap<Long, Map<Pair, Integer>> past = new TreeMap<>(Map.of(0L, Map.of()));
  private final Set<Household> erased = new HashSet<>();
  private Random random;

  /// Of the rule for `web/`, or 0.
  private int ruleDays;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void everySnapshotHasTheModelsPairsAndDaysAlsoOnALateReplica(long seed) throws IOException {
    random = new Random(seed);
    leave(Long.MAX_VALUE);
    for (int step = 0; step < 300; step++) {
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> revert();
        case 3 -> refresh();
        case 4 -> erase();
        case 5 -> setRule();
        case 6 -> server.today = server.today.plusDays(1);
        default -> batch();
      }
      server.sweeper.run();
      model.keySet().removeIf(pair -> erased.contains(pair.household()));
      model.entrySet().removeIf(pair -> isDue(pair.getKey(), pair.getValue()));
      assertThat(contents(stores)).as("step %d", step).isEqualTo(model);
      past.put(snapshot(), Map.copyOf(model));
    }

    List<LsmStore> late = newStores("late");
    stores.addAll(late);
    for (BlockParts block : server.blocks) {
      apply(block, late);
      if (late.getFirst().applied() % 50 == 0) {
        forgetThePast(late);
      }
    }
    assertThat(contents(late)).isEqualTo(model);
  }

  private static void forgetThePast(List<LsmStore> replicas) throws IOException {
    for (LsmStore store : replicas) {
      do {
        store.flush();
      } while (store.compact(store.applied()));
    }
  }

  private void revert() {
    long to = Math.max(0, snapshot() - random.nextInt(40));
    String segment = segment(prefix());
    String prefix = random.nextBoolean() ? prefix() : segment;
    Predicate<Pair> chosen =
        pair -> pair.segment().equals(segment) || pair.segment().startsWith(prefix);
    Set<Pair> before = Set.copyOf(model.keySet());

    JsonNode answer =
        change(
            "/v1/reverts?known_only=false",
            "{'snapshot': %d, 'segments': ['%s'], 'prefixes': ['%s']}"
                .formatted(to, segment, prefix));

    model.keySet().removeIf(chosen);
    past.floorEntry(to)
        .getValue()
        .forEach(
            (pair, then) -> {
              int day = dayIn(pair, then == Days.NONE ? today() : then);
              if (chosen.test(pair) && !erased.contains(pair.household()) && !isDue(pair, day)) {
                model.put(pair, day);
              }
            });
    long kept = before.stream().filter(model::containsKey).count();
    assertThat(answer.get("snapshot").asLong()).isEqualTo(snapshot());
    assertThat(answer.get("added").asLong()).isEqualTo(model.size() - kept);
    assertThat(answer.get("removed").asLong()).isEqualTo(before.size() - kept);
  }

  private void refresh() {
    String prefix = prefix();
    String load =
        change("/v1/loads", "{'mode': 'replace', 'prefix': '" + prefix + "'}")
            .get("load")
            .asString();
    String segment = segment(prefix);
    var csv = new StringBuilder("segment,household\n");
    model.keySet().removeIf(pair -> pair.segment().startsWith(prefix));
    for (int row = 0; row < 30; row++) {
      String household = household();
      csv.append(segment + "," + household + "\n");
      Pair pair = Pair.of(segment, household);
      model.put(pair, dayIn(pair, today()));
    }
    change("/v1/batches?load=" + load, csv.toString());
    change("/v1/loads/" + load + "/commit", "");
  }

  private void batch() {
    int day = today() - random.nextInt(4);
    var csv = new StringBuilder("segment,household,op\n");
    for (int row = 0; row < 100; row++) {
      String household = household();
      Pair pair = Pair.of(segment(prefix()), household);
      boolean removes = random.nextInt(4) == 0;
      csv.append(pair.segment() + "," + household + (removes ? ",remove\n" : ",add\n"));
      if (removes) {
        model.remove(pair);
      } else if (!isDue(pair, day)) {
        model.merge(pair, dayIn(pair, day), Math::max);
      }
    }
    change("/v1/batches?day=" + Days.dateOf(day), csv.toString());
  }

  private void erase() {
    String household = household();
    erased.add(Household.of(household));
    change("/v1/erasures", "{'households': ['" + household + "']}");
  }

  private void setRule() {
    ruleDays = random.nextInt(4) == 0 ? 0 : 2 + random.nextInt(5);
    change("/v1/expiry", "{'prefix': 'web/', 'days': " + ruleDays + "}");
    model.replaceAll((pair, day) -> dayIn(pair, day == Days.NONE ? today() : day));
  }

  private boolean expires(Pair pair) {
    return ruleDays > 0 && pair.segment().startsWith("web/");
  }

  private int dayIn(Pair pair, int day) {
    return expires(pair) ? day : Days.NONE;
  }

  private boolean isDue(Pair pair, int day) {
    return expires(pair) && day <= today() - ruleDays;
  }

  private int today() {
    return Days.of(server.today);
  }

  private String prefix() {
    return PREFIXES.get(random.nextInt(PREFIXES.size()));
  }

  private String segment(String prefix) {
    return prefix + random.nextInt(SEGMENTS);
  }

  private String household() {
    return "h" + random.nextInt(HOUSEHOLDS);
  }
}
