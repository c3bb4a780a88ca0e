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
    footer = "%nRepeat an option to give it several IDs, prefixes or sets of words.",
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
          "Narrow the prefixes, or all segments, to those with each word in the ID or the name. Repeat it to add those with other words.",
      showDefaultValue = NEVER)
  private List<String> words = new ArrayList<>();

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

  @Mixin private LikeOptions like;

  @Option(
      names = "--exclude-prefix",
      paramLabel = "TEXT",
      description = "Never pick a segment whose ID starts with this.",
      showDefaultValue = NEVER)
  private List<String> excludedPrefixes = new ArrayList<>();

  @Option(
      names = "--exclude-words",
      paramLabel = "WORDS",
      description = "Never pick a segment with all these words in the ID or the name.",
      showDefaultValue = NEVER)
  private List<String> excludedWords = new ArrayList<>();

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
      description =
          "Add the target's size, the reach of the k largest segments, and the picks' reach outside the target too.")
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
    Selection candidates =
        narrowed(IdLists.decoded(prefixes), "--words", words, lists.of(candidate, candidateFiles));
    candidates = like.likeness().map(candidates::like).orElse(candidates);
    Pricing billed = question.pricing();
    return new PlanRequest(
        k,
        candidates.equals(Selection.NONE) ? null : candidates,
        exclusions(lists.exclusions(exclude, excludeFiles)),
        lists.of(include, includeFiles),
        question.target(client),
        question.exact(),
        compare,
        prove,
        new Pricing(maxCpm, billed.impressions(), billed.billing(), budget),
        question.when());
  }

  /// Each option bars by itself. The IDs share another's selection, since one selection is all that
  /// a gateway of 0.8.0 takes.
  private Selection exclusions(List<String> ids) {
    if (excludedPrefixes.isEmpty()) {
      return narrowed(List.of(), "--exclude-words", excludedWords, ids);
    }
    Selection all =
        new Selection(IdLists.decoded(excludedPrefixes), ids)
            .or(narrowed(List.of(), "--exclude-words", excludedWords, List.of()));
    require(
        all.parts().size() <= Selection.MAX_PARTS,
        "with --exclude-prefix, give --exclude-words at most %s times"
            .formatted(Selection.MAX_PARTS - 1));
    return all;
  }

  /// The listed segments, and those under the prefixes that have any of some sets of words.
  private static Selection narrowed(
      List<String> prefixes, String option, List<String> sets, List<String> ids) {
    List<String> distinct = sets.stream().distinct().toList();
    require(
        distinct.size() <= Selection.MAX_PARTS,
        "give %s at most %s times".formatted(option, Selection.MAX_PARTS));
    List<Selection> parts = new ArrayList<>();
    for (String set : distinct) {
      // Taken as no constraint, it would answer another question.
      require(!IdLists.decoded(SearchWords.split(option, set)).isEmpty(), option + " has no word");
      parts.add(new Selection(prefixes, parts.isEmpty() ? ids : List.of(), set));
    }
    return parts.isEmpty() ? new Selection(prefixes, ids) : Selection.anyOf(parts);
  }
}
