package reach.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static picocli.CommandLine.Help.Visibility.NEVER;
import static reach.base.Checks.require;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reach.api.BudgetCurve;
import reach.api.Goal;
import reach.api.Likeness;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.api.SearchWords;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cli.OutputOptions.Form;
import reach.client.ReachClient;

@Command(
    name = "plan",
    description = "Picks the segments that together reach the most households.",
    footer = "%nRepeat an option to give it several IDs, prefixes or sets of words.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class PlanCommand implements Callable<Integer> {
  private static final PlanRequest BLANK =
      new PlanRequest(
          300,
          null,
          Selection.NONE,
          List.of(),
          Target.EVERYONE,
          /* exact= */ false,
          /* compare= */ false,
          When.NOW);

  @Mixin private ConnectionOptions connection;

  @Option(
      names = {"-k", "--k"},
      paramLabel = "K",
      description = "The most segments to pick. Default: 300.")
  private @Nullable Integer k;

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

  @Option(
      names = "--curve",
      paramLabel = "N",
      description = "Plan N budgets up to --budget, and print what each buys.")
  private @Nullable Integer points;

  @Option(
      names = "--goal",
      paramLabel = "GOAL",
      description =
          "Find the cheapest plan that reaches a share of the target, such as 60%%, or so many households. Without --impressions, find the fewest picks.")
  private @Nullable String goal;

  @Mixin private QuestionOptions question;

  @Option(
      names = "--from",
      paramLabel = "FILE",
      description =
          "Ask the question of a plan saved with --json, with any goal and seed. Other options add to its lists, and replace its pool and its numbers.")
  private @Nullable Path from;

  @Option(
      names = "--skip-unknown",
      description = "Pass over the named segments that have no household, and list them.")
  private boolean skipUnknown;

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
    require(points == null || goal == null, "choose --curve or --goal, not both");
    SavedPlan file = from == null ? null : SavedPlan.read(from);
    PlanRequest saved = file == null ? BLANK : requireNonNull(file.answer().question());
    Goal wanted = goal != null ? Goal.parse(goal) : file == null ? null : file.goal();
    if (points != null && wanted != null) {
      Terminal.note(
          "A curve has no goal, so the saved one of %s is left out.".formatted(wanted.text()));
    }
    try (ReachClient client = connection.open()) {
      for (PlanRequest request = request(client, saved); ; ) {
        try {
          if (points != null) {
            printCurve(client.curve(request, points), points, form);
          } else if (wanted != null) {
            printGoal(client.planFor(wanted, request), request, wanted, form);
          } else if (form == Form.JSON) {
            Terminal.json(client.planJson(request));
          } else {
            print(client.plan(request), request.k(), form);
          }
          return 0;
        } catch (Refusal refusal) {
          request = withoutUnknown(request, refusal);
        }
      }
    }
  }

  /// Throws the refusal, unless it is of segments that can be skipped.
  private PlanRequest withoutUnknown(PlanRequest request, Refusal refusal) {
    if (!skipUnknown || refusal.reason() != Reason.UNKNOWN_SEGMENTS) {
      throw refusal;
    }
    String unknown = AnswerText.someOf(refusal.segments());
    PlanRequest left =
        request
            .without(Set.copyOf(refusal.segments()))
            .filter(shorter -> !shorter.equals(request))
            .orElseThrow(
                () ->
                    new Refusal(
                        Reason.UNKNOWN_SEGMENTS,
                        "no household is in %s, which leaves no pool or no target"
                            .formatted(unknown)));
    Terminal.note(Terminal.printable("Skipped: no household is in %s.".formatted(unknown)));
    return left;
  }

  private static void print(PlanAnswer answer, int k, Form form) {
    switch (form) {
      case JSON -> Terminal.json(Json.write(answer));
      case CSV -> {
        AnswerText.unmatched(answer).ifPresent(Terminal::note);
        AnswerText.csv(answer).forEach(Terminal::result);
        AnswerText.quality(answer).ifPresent(Terminal::note);
      }
      case TABLE -> AnswerText.table(answer, k).forEach(Terminal::result);
    }
  }

  private static void printCurve(BudgetCurve curve, int points, Form form) {
    AnswerText.unmatched(curve.points().getLast().plan()).ifPresent(Terminal::note);
    if (curve.points().size() < points) {
      Terminal.note(
          "Left out: %s too small for the included segments."
              .formatted(AnswerText.count(points - curve.points().size(), "budget")));
    }
    switch (form) {
      case JSON -> Terminal.json(Json.write(curve));
      case CSV -> LoopText.csv(curve).forEach(Terminal::result);
      case TABLE -> LoopText.table(curve).forEach(Terminal::result);
    }
  }

  private static void printGoal(Goal.Result result, PlanRequest asked, Goal goal, Form form) {
    if (!result.isReached()) {
      AnswerText.unmatched(result.plan()).ifPresent(Terminal::note);
      throw new Refusal(Reason.CONFLICT, LoopText.unreached(result));
    }
    if (form == Form.JSON) {
      Terminal.json(SavedPlan.json(result.plan(), asked, goal));
    } else {
      print(result.plan(), requireNonNull(result.plan().question()).k(), form);
    }
    Consumer<String> out = form == Form.TABLE ? Terminal::result : Terminal::note;
    out.accept(LoopText.reached(result));
  }

  /// The options add to a saved question's lists, and replace its pool and its numbers.
  private PlanRequest request(ReachClient client, PlanRequest saved) {
    var lists = new IdLists(client, question.when(client));
    Selection named =
        narrowed(IdLists.decoded(prefixes), "--words", words, lists.of(candidate, candidateFiles));
    Selection candidates = pool(named, requireNonNullElse(saved.candidates(), Selection.NONE));
    Target target = question.target(client);
    Pricing billed = question.pricing(saved.pricing());
    return new PlanRequest(
        requireNonNullElse(k, saved.k()),
        candidates.equals(Selection.NONE) ? null : candidates,
        saved.exclude().or(exclusions(lists.exclusions(exclude, excludeFiles))),
        Stream.concat(
                saved.include().stream(),
                lists.of(include, includeFiles).stream()
                    .filter(id -> !saved.include().contains(id)))
            .toList(),
        saved.target().plus(target),
        question.exact() || saved.exact(),
        compare || saved.compare(),
        prove || saved.prove(),
        new Pricing(
            maxCpm == null ? saved.pricing().maxCpm() : maxCpm,
            billed.impressions(),
            billed.billing(),
            budget == null ? saved.pricing().budget() : budget),
        question.when(client));
  }

  /// A saved seed also holds for a pool that replaces the saved one.
  private Selection pool(Selection named, Selection saved) {
    if (saved.equals(Selection.NONE)) {
      return seeded(named, null);
    }
    if (named.equals(Selection.NONE)) {
      return Selection.anyOf(
          saved.parts().stream().map(part -> seeded(part, part.like())).toList());
    }
    require(
        saved.parts().stream().map(Selection::like).distinct().count() == 1,
        "the parts of the saved pool differ in their seeds, so no option can replace it");
    return seeded(named, saved.parts().getFirst().like());
  }

  private Selection seeded(Selection pool, @Nullable Likeness saved) {
    return like.replacing(saved).map(pool::like).orElse(pool);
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
