package reach.cli;

import static reach.base.Checks.require;

import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reach.api.ReachRequest;
import reach.client.ReachClient;

@Command(
    name = "count",
    description = "Counts the distinct households in some segments together.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class CountCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Mixin private SegmentOptions segments;

  @Mixin private QuestionOptions question;

  @Option(names = "--json", description = "Print the HTTP answer.")
  private boolean json;

  @Override
  public Integer call() {
    return Terminal.run(this::count);
  }

  private int count() {
    List<String> ids = segments.ids();
    require(!ids.isEmpty(), "name the segments to count, or give --segment-file");
    var request = new ReachRequest(ids, question.target(), question.exact(), question.when());
    try (ReachClient client = connection.open()) {
      if (json) {
        Terminal.json(client.reachJson(request));
      } else {
        Terminal.result(AnswerText.reach(client.reach(request)));
      }
    }
    return 0;
  }
}
