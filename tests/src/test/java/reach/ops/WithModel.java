package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reach.api.PlanRequest;
import reach.api.ReachRequest;
import reach.api.SegmentList;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.client.ReachClient;

/// A local cluster beside plain sets that say what it should hold.
abstract class WithModel extends WithCluster {
  static final int HOUSEHOLDS = 20_000;

  final Random random = new Random(1);
  final Map<String, Set<String>> model = new TreeMap<>();
  private int files;

  record Pair(String segment, String household) {}

  void assertMatchesModel() throws IOException {
    try (ReachClient client = client()) {
      Map<String, Long> sizes = new TreeMap<>();
      model.forEach((segment, households) -> sizes.put(segment, (long) households.size()));
      assertThat(
              client.segments("", 1_000).segments().stream()
                  .collect(Collectors.toMap(SegmentList.Entry::id, entry -> (long) entry.size())))
          .isEqualTo(sizes);
      var plan =
          client.plan(
              new PlanRequest(
                  3,
                  null,
                  new Selection(List.of(), List.of()),
                  List.of(),
                  Target.EVERYONE,
                  true,
                  true,
                  When.NOW));
      assertThat(plan.reach()).isEqualTo(union(plan.segments().stream().map(pick -> pick.id())));
      assertThat(plan.comparison().targetHouseholds()).isEqualTo(union(model.keySet().stream()));
    }
  }

  long union(Stream<String> segments) {
    return segments.flatMap(segment -> model.get(segment).stream()).distinct().count();
  }

  static long reach(ReachClient client, List<String> segments, When when) {
    return client.reach(new ReachRequest(segments, Target.EVERYONE, true, when)).reach();
  }

  void add(Pair pair) {
    model.computeIfAbsent(pair.segment(), _ -> new HashSet<>()).add(pair.household());
  }

  void remove(Pair pair) {
    model.computeIfPresent(
        pair.segment(),
        (_, members) -> members.remove(pair.household()) && members.isEmpty() ? null : members);
  }

  List<Pair> pairs(String prefix, int segments, int count) {
    return Stream.generate(
            () -> new Pair(prefix + random.nextInt(segments), "h" + random.nextInt(HOUSEHOLDS)))
        .limit(count)
        .toList();
  }

  /// A file that adds and removes some of these pairs many times, which the model follows.
  Path deltas(List<Pair> pairs) throws IOException {
    var csv = new StringBuilder("action,segment,household\n");
    for (int row = 0; row < 50_000; row++) {
      Pair pair = pairs.get(random.nextInt(pairs.size() / 3));
      boolean adds = random.nextBoolean();
      csv.append(adds ? "Add," : "DELETE,").append(pair.segment() + "," + pair.household() + "\n");
      if (adds) {
        add(pair);
      } else {
        remove(pair);
      }
    }
    return write(csv.toString());
  }

  Path file(List<Pair> pairs) throws IOException {
    return write(
        pairs.stream()
            .map(pair -> pair.segment() + "," + pair.household() + "\n")
            .collect(Collectors.joining("", "segment,household\n", "")));
  }

  Path write(String text) throws IOException {
    return Files.writeString(temp.resolve(files++ + ".csv"), text);
  }
}
