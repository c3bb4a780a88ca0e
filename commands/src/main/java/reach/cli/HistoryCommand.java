package reach.cli;

import static picocli.CommandLine.Help.Visibility.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reach.api.HistoryPage;
import reach.api.HistoryRequest;
import reach.base.Times;
import reach.base.Words;
import reach.client.ReachClient;

@Command(
    name = "history",
    description = {
      "Lists the changes that took effect, the newest first.",
      "A revert to a change's `before` undoes it. One to its snapshot or its time keeps it.",
      "An operator's token sees all, and any other its own."
    },
    sortOptions = false,
    abbreviateSynopsis = true)
public final class HistoryCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Only from this time on, such as 2027-01-31T23:00:00Z, or a date in UTC.")
  private @Nullable String since;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Only changes that may have touched segments that start with this.",
      showDefaultValue = NEVER)
  private String prefix = "";

  @Option(names = "--limit", paramLabel = "N", description = "The most to list, up to 1,000.")
  private int limit = HistoryRequest.USUAL_LIMIT;

  @Option(names = "--after", paramLabel = "NEXT", description = "Go on from an earlier page.")
  private @Nullable String after;

  @Option(names = "--json", description = "Print the HTTP answer.")
  private boolean json;

  @Override
  public Integer call() {
    return Terminal.run(this::list);
  }

  private int list() {
    var _ = IdLists.decoded(List.of(prefix));
    var request =
        new HistoryRequest(
            since == null ? null : Times.parse("--since", since), prefix, limit, after);
    try (ReachClient client = connection.open()) {
      if (json) {
        Terminal.json(client.historyJson(request));
      } else {
        print(client.history(request));
      }
    }
    return 0;
  }

  private static void print(HistoryPage page) {
    if (page.entries().isEmpty()) {
      Terminal.result("No changes.");
      return;
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("time", "before", "snapshot", "token", "action", "what"));
    for (HistoryPage.Entry entry : page.entries()) {
      rows.add(
          List.of(
              HistoryText.time(entry),
              Objects.toString(entry.before(), "-"),
              Long.toString(entry.snapshot()),
              Words.visible(entry.token()),
              entry.action(),
              HistoryText.what(entry)));
    }
    Columns.ofText(rows).forEach(Terminal::result);
    if (page.next() != null) {
      Terminal.note("there are older changes; add --after " + page.next());
    }
  }
}
