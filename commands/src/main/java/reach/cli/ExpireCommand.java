package reach.cli;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reach.client.ReachClient;

@Command(
    name = "expire",
    description = "Lists the rules by which pairs expire, sets or ends one, or confirms the date.",
    sortOptions = false)
public final class ExpireCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @ArgGroup(exclusive = false)
  private @Nullable Rule rule;

  @Option(
      names = "--confirm-date",
      paramLabel = "YYYY-MM-DD",
      description =
          "Today's date in UTC, when `status` says that it has jumped. What is due by then is removed for good.")
  private @Nullable LocalDate today;

  private static final class Rule {
    @Option(
        names = "--prefix",
        paramLabel = "TEXT",
        required = true,
        description = "The start of the segments' IDs. The longest prefix with a rule wins.")
    String prefix = "";

    @Option(
        names = "--days",
        paramLabel = "N",
        required = true,
        description = "How many days a pair counts for, from 1 to 180. 0 ends the rule.")
    int days;
  }

  @Override
  public Integer call() {
    return Terminal.run(this::setAndList);
  }

  private int setAndList() {
    try (ReachClient client = connection.open()) {
      if (today != null) {
        client.confirmDate(today);
        Terminal.result("Today is %s, and pairs expire by that date.".formatted(today));
      }
      if (rule != null) {
        try (var before = new SnapshotBefore(client::snapshot)) {
          long snapshot = client.setExpiry(rule.prefix, rule.days);
          Terminal.result(
              "Snapshot %d and later ones have these rules. %s".formatted(snapshot, before.tell()));
        }
      }
      List<List<String>> rows = new ArrayList<>(List.of(List.of("DAYS", "PREFIX")));
      client.expiryRules().forEach(each -> rows.add(List.of("" + each.days(), each.prefix())));
      Columns.ofText(rows).forEach(Terminal::result);
    }
    return 0;
  }
}
