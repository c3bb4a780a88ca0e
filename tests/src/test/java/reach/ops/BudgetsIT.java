package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.api.Billing;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.api.ReachRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.base.Reason;
import reach.client.ReachClient;
import reach.faults.TestPorts;

/// Priced plans and counts on a real cluster, through the commands and the clients.
class BudgetsIT extends WithCluster {
  /// More than a gateway looks up one by one.
  private static final int SINGLES = 25_000;

  private static final Pricing PRICED = Pricing.ofImpressions(1_000);

  private static String lines(int from, int to, IntFunction<String> line) {
    return IntStream.range(from, to).mapToObj(line).collect(joining("\n", "", "\n"));
  }

  private static PlanRequest within(int budget, When when) {
    return new PlanRequest(3, null, Selection.NONE, List.of(), Target.EVERYONE, false, false, when)
        .withPricing(PRICED.withBilling(Billing.LOWEST).withBudget(BigDecimal.valueOf(budget)));
  }

  @Test
  void plansKeepToABudgetAndPinsKeepTheirPrices() throws Exception {
    up("--nodes", 3, "--shards", 6, "--groups", 3, "--port", TestPorts.reserve()).succeeded();
    try (ReachClient client = client()) {
      client.ingest(
          ("segment,household\n"
                  + lines(0, 1_000, i -> "a/dear,h" + i)
                  + lines(0, 400, i -> "a/cheap,h" + i)
                  + lines(300, 600, i -> "a/fair,h" + i)
                  + lines(0, 2_000, i -> "a/unpriced,h" + i)
                  + lines(0, SINGLES, i -> "z/" + i + ",z" + i))
              .getBytes(UTF_8));
      assertThat(client.plan(within(500, When.NOW)).unpriced()).isEqualTo(SINGLES + 4);
      client.describe(
          ("segment,cpm\na/dear,3\na/cheap,0.5\na/fair,1\n"
                  + lines(0, SINGLES, i -> "z/" + i + (i == 24_321 ? ",7.125" : ",200")))
              .getBytes(UTF_8));
      checkCounts(client);
      checkRefusals(client);

      PlanAnswer plan = client.plan(within(500, When.NOW));
      assertThat(plan.segments())
          .map(pick -> pick.id() + " " + pick.cost())
          .containsExactly("a/cheap 200", "a/fair 400", "z/24321 407.125");
      assertThat(plan.question()).isEqualTo(within(500, When.NOW));
      Path saved = checkCommands();

      client.describe("segment,cpm\na/dear,0.1\na/cheap,\n".getBytes(UTF_8));
      for (URI gateway : folder().blueprint().urls()) {
        try (var one = new ReachClient(List.of(gateway), folder().token())) {
          assertThat(one.plan(within(500, When.NOW)).segments().getFirst().id())
              .isEqualTo("a/dear");
          assertThat(one.plan(within(500, new When(plan.snapshot(), null, 30_000))))
              .usingRecursiveComparison()
              .ignoringFields("sketch")
              .isEqualTo(plan);
        }
      }
      Outcome recount = launch("count", "--plan", saved);
      assertThat(recount.succeeded()).contains("Reach: 600 ").doesNotContain("Cost:");
      assertThat(recount.err()).contains("The cost is left out", "a/cheap");
    }
    Path example = Outcome.LAUNCHER.resolveSibling("docs/examples/reach_client.py");
    assertThat(Outcome.ofProcess(temp, "python3", example, dir()).succeeded())
        .contains("a budget of 10 reaches 600 households for 7.5");
  }

  private static void checkCounts(ReachClient client) {
    var count =
        new ReachRequest(List.of("a/cheap", "a/dear", "a/fair"), Target.EVERYONE, false, When.NOW);
    assertThat(client.reach(count).cost()).isNull();
    assertThat(client.reach(count.withPricing(PRICED)).costHigh()).isEqualTo("3000");
    assertThat(
            client
                .reach(count.withBreakdown().withPricing(PRICED.withBilling(Billing.LOWEST)))
                .cost())
        .isEqualTo("1600");
    var unpriced =
        new ReachRequest(List.of("a/dear", "a/unpriced"), Target.EVERYONE, false, When.NOW);
    assertThatThrownBy(() -> client.reach(unpriced.withPricing(PRICED)))
        .hasFieldOrPropertyWithValue("reason", Reason.UNPRICED_SEGMENTS)
        .hasFieldOrPropertyWithValue("segments", List.of("a/unpriced"));
  }

  private static void checkRefusals(ReachClient client) {
    for (Map<String, Object> bad :
        List.<Map<String, Object>>of(
            Map.of("k", 1, "budget", 5),
            Map.of("k", 1, "billing", "highest"),
            Map.of("k", 1, "max_cpm", -1),
            Map.of("k", 1, "impressions", 1_001),
            Map.of("k", 1, "impressions", 1, "billing", "HIGHEST"),
            Map.of("k", 1, "impressions", 1, "budget", 0),
            Map.of("k", 1, "impressions", 1, "budget", "5"),
            Map.of("k", 1, "impressions", 1, "budget", new BigDecimal("1e999999999")),
            Map.of("k", 1, "impressions", 1, "budget", 5, "prove", true))) {
      assertThatThrownBy(() -> client.post("/v1/plans", bad, byte[].class), "%s", bad)
          .hasFieldOrPropertyWithValue("reason", Reason.MALFORMED);
    }
    var dear = Map.of("k", 1, "impressions", 10, "budget", 29.99, "include", List.of("a/dear"));
    assertThatThrownBy(() -> client.post("/v1/plans", dear, byte[].class))
        .hasFieldOrPropertyWithValue("reason", Reason.OVER_BUDGET)
        .hasMessage("include costs 30, but the budget is 29.99");
  }

  /// Returns a saved plan.
  private Path checkCommands() throws Exception {
    String options = "--prefix a/ --impressions 1000 --budget 1200 --max-cpm 5 --billing lowest";
    assertThat(plan(options))
        .contains(
            "2    300    200    600  400.00  1.00  a/fair",
            "Cost: 400.00 (exact) of a budget of 1,200.00",
            "of the best possible reach within the budget. 95% of the reach of taking the best buy at each step is proved.",
            "Left out: 1 candidate with no cpm.");
    assertThat(plan(options + " --csv")).contains("name,cpm,cost\n", ",false,,0.5,200\n");
    Path saved = Files.writeString(temp.resolve("plan.json"), plan(options + " --json"));
    assertThat(launch("count", "--plan", saved, "--billing", "highest").succeeded())
        .contains("Cost: 450.00 (exact)");
    return saved;
  }

  private String plan(String options) throws Exception {
    return launch("plan", (Object[]) options.split(" ", -1)).succeeded();
  }
}
