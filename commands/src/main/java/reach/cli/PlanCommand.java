package reach.cli;

import static picocli.CommandLine.Help.Visibility.NEVER;
import static reach.base.Checks.require;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.api.SearchWords;
import reach.api.Selection;
import reach.cli.OutputOptions.Form;
import reach.client.ReachClient;

@Command(
    name = "plan",
    description = "Picks the segments that together reach the most households.",
    footer = "%nRepeat an option to give it several IDs or prefixes.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class PlanCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Option(
      names = {"-k", "--k"},
      paramLabel = "K",
      description = "The most segments to pick.")
  private int k = 300;

  @Option(
      names = {"--prefix", "--candidate-prefix"},
      paramLabel = "TEXT",
      description = "Pick from the segments whose ID starts with this. Default: all.",
      showDefaultValue = NEVER)
  private List<String> prefixes = new ArrayList<>();

  @Option(
      names = "--words",
      paramLabel = "WORDS",
      description =
          "Narrow the prefixes, or all segments, to those with each word in the ID or the name.",
      showDefaultValue = NEVER)
  private @Nullable String words;

  @Option(
      names = "--candidate",
      paramLabel = "ID",
      description = "Pick from these segments.",
      showDefaultValue = NEVER)
  private List<String> candidate = new ArrayList<>();

  @Option(
      names = "--candidate-file",
      paramLabel = "FILE",
      description = "The same, from a file with one ID a line.",
      showDefaultValue = NEVER)
  private List<Path> candidateFiles = new ArrayList<>();

  @Option(
      names = "--exclude-prefix",
      paramLabel = "TEXT",
      description = "Never pick a segment whose ID starts with this.",
      showDefaultValue = NEVER)
  private List<String> excludedPrefixes = new ArrayList<>();

  @Option(
      names = "--exclude-words",
      paramLabel = "WORDS",
      description =
          "Never pick a segment with all these words. It narrows --exclude-prefix, if that is given.",
      showDefaultValue = NEVER)
  private @Nullable String excludedWords;

  @Option(
      names = "--exclude",
      paramLabel = "ID",
      description = "Never pick these segments.",
      showDefaultValue = NEVER)
  private List<String> exclude = new ArrayList<>();

  @Option(
      names = "--exclude-file",
      paramLabel = "FILE",
      description = "The same, from a file with one ID a line.",
      showDefaultValue = NEVER)
  private List<Path> excludeFiles = new ArrayList<>();

  @Option(
      names = "--include",
      paramLabel = "ID",
      description = "Start the plan with these segments, in this order.",
      showDefaultValue = NEVER)
  private List<String> include = new ArrayList<>();

  @Option(
      names = "--include-file",
      paramLabel = "FILE",
      description = "The same, from a file with one ID a line.",
      showDefaultValue = NEVER)
  private List<Path> includeFiles = new ArrayList<>();

  @Option(
      names = "--max-cpm",
      paramLabel = "PRICE",
      description = "Pick only segments whose CPM is at most this.")
  private @Nullable BigDecimal maxCpm;

  @Option(
      names = "--budget",
      paramLabel = "MONEY",
      description = "The most that the plan may cost. It needs --impressions.")
  private @Nullable BigDecimal budget;

  @Mixin private QuestionOptions question;

  @Option(
      names = "--compare",
      description = "Add the target's size, and the reach of the k largest segments.")
  private boolean compare;

  @Option(
      names = "--prove",
      description = "Work until the plan is proved to have 95%% of exact greedy's reach.")
  private boolean prove;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() {
    return Terminal.run(this::plan);
  }

  private int plan() {
    Form form = output.form();
    try (ReachClient client = connection.open()) {
      PlanRequest request = request(client);
      if (form == Form.JSON) {
        Terminal.json(client.planJson(request));
      } else if (form == Form.CSV) {
        PlanAnswer answer = client.plan(request);
        AnswerText.unmatched(answer).ifPresent(Terminal::note);
        AnswerText.csv(answer).forEach(Terminal::result);
        AnswerText.quality(answer).ifPresent(Terminal::note);
      } else {
        AnswerText.table(client.plan(request), k).forEach(Terminal::result);
      }
    }
    return 0;
  }

  private PlanRequest request(ReachClient client) {
    var lists = new IdLists(client, question.when());
    var candidates =
        new Selection(
            IdLists.decoded(prefixes),
            lists.of(candidate, candidateFiles),
            given("--words", words));
    Pricing billed = question.pricing();
    return new PlanRequest(
        k,
        candidates.equals(Selection.NONE) ? null : candidates,
        new Selection(
            IdLists.decoded(excludedPrefixes),
            lists.exclusions(exclude, excludeFiles),
            given("--exclude-words", excludedWords)),
        lists.of(include, includeFiles),
        question.target(client),
        question.exact(),
        compare,
        prove,
        new Pricing(maxCpm, billed.impressions(), billed.billing(), budget),
        question.when());
  }

  /// Refuses an option with no word: taken as no constraint, it would answer another question.
  private static String given(String option, @Nullable String words) {
    if (words == null) {
      return "";
    }
    require(!IdLists.decoded(SearchWords.split(option, words)).isEmpty(), option + " has no word");
    return words;
  }
}
