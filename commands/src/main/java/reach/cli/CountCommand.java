package reach.cli;

import static java.util.Objects.requireNonNull;
import static picocli.CommandLine.Help.Visibility.NEVER;
import static reach.base.Checks.require;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reach.api.Overlap;
import reach.api.Pricing;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cli.OutputOptions.Form;
import reach.client.ReachClient;

@Command(
    name = "count",
    description = "Counts the distinct households in some segments together.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class CountCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Mixin private SegmentOptions segments;

  @Option(
      names = "--plan",
      paramLabel = "FILE",
      description =
          "Count the picks and target of a plan saved with `plan --json`. Give two to compare them.",
      showDefaultValue = NEVER)
  private List<Path> planFiles = new ArrayList<>();

  @Mixin private QuestionOptions question;

  @Option(
      names = "--skip-unknown",
      description = "Count without the segments that have no household, and list them.")
  private boolean skipUnknown;

  @Option(
      names = "--breakdown",
      description = "Show what each of up to 1,000 segments adds. --csv implies it.")
  private boolean breakdown;

  @Option(names = "--compare", description = "Add the segments' reach outside the target too.")
  private boolean compare;

  @Mixin private OutputOptions output;

  /// A priced plan is counted with its cost, unless a pick has lost its price since.
  private boolean keepsSavedPricing = true;

  /// The segments of targets that no longer have a household.
  private final Set<String> lost = new HashSet<>();

  /// That of the command line.
  private Target target = Target.EVERYONE;

  private When when = When.NOW;

  @Override
  public Integer call() {
    return Terminal.run(this::count);
  }

  private int count() {
    Form form = output.form();
    require(
        !segments.isEmpty() || !planFiles.isEmpty(),
        "name the segments to count, or give --segment-file or --plan");
    require(planFiles.size() <= 2, "give --plan once, or twice to compare two plans");
    require(planFiles.size() < 2 || form != Form.CSV, "--csv takes one plan at a time");
    List<SavedPlan> plans = planFiles.stream().map(SavedPlan::read).toList();
    try (ReachClient client = connection.open()) {
      when = question.when(client);
      List<String> ids = segments.ids(new IdLists(client, when));
      target = question.target(client);
      while (true) {
        try {
          print(client, plans, ids);
          return 0;
        } catch (Refusal refusal) {
          if (!canDoWithout(refusal, plans)) {
            throw refusal;
          }
        }
      }
    }
  }

  /// Leaves out the prices or the target's segments that saved plans have lost, and says so.
  private boolean canDoWithout(Refusal refusal, List<SavedPlan> plans) {
    if (refusal.reason() == Reason.UNPRICED_SEGMENTS && keepsSavedPricing && !question.isPriced()) {
      Terminal.note("The cost is left out: " + Terminal.printable(refusal.detail()));
      keepsSavedPricing = false;
      return true;
    }
    if (refusal.reason() != Reason.UNKNOWN_SEGMENTS
        || plans.isEmpty()
        || refusal.segments().stream().anyMatch(target::names)
        || !lost.addAll(refusal.segments())) {
      return false;
    }
    Terminal.note(
        "A target names %s, which no household is in now."
            .formatted(Terminal.printable(AnswerText.someOf(refusal.segments()))));
    return true;
  }

  private void print(ReachClient client, List<SavedPlan> plans, List<String> ids) {
    if (plans.size() == 2) {
      compare(client, plans.getFirst(), plans.getLast(), ids);
      return;
    }
    ReachRequest request =
        plans.isEmpty() ? request(ids, target, Pricing.NONE) : request(plans.getFirst(), ids);
    switch (output.form()) {
      case JSON -> Terminal.json(client.reachJson(request));
      case CSV -> {
        ReachAnswer answer = client.reach(request);
        CountText.skipped(answer).ifPresent(Terminal::note);
        CountText.csv(answer).forEach(Terminal::result);
      }
      case TABLE -> {
        ReachAnswer answer = client.reach(request);
        plans.forEach(plan -> Terminal.result(plan.heading()));
        CountText.table(answer).forEach(Terminal::result);
      }
    }
  }

  private void compare(ReachClient client, SavedPlan first, SavedPlan second, List<String> ids) {
    Overlap overlap = client.overlap(request(first, ids), request(second, ids));
    if (output.form() == Form.JSON) {
      Terminal.json(Json.write(overlap));
      return;
    }
    Stream.of(
            List.of(first.heading()),
            CountText.table(overlap.first()),
            List.of("", second.heading()),
            CountText.table(overlap.second()),
            List.of(""),
            CountText.overlap(overlap, first.file(), second.file()))
        .flatMap(List::stream)
        .forEach(Terminal::result);
  }

  /// Segments on the command line follow a plan's picks, and a target there adds to its lists.
  private ReachRequest request(SavedPlan plan, List<String> more) {
    ReachRequest saved = plan.answer().recount();
    Target standing =
        saved
            .target()
            .plus(target)
            .without(lost)
            .orElseThrow(
                () ->
                    new Refusal(
                        Reason.UNKNOWN_SEGMENTS,
                        "no household is in the target of " + plan.file() + " now"));
    return request(
        Stream.concat(saved.segments().stream(), more.stream()).toList(),
        standing,
        keepsSavedPricing ? requireNonNull(plan.answer().question()).pricing() : Pricing.NONE);
  }

  private ReachRequest request(List<String> ids, Target target, Pricing saved) {
    return new ReachRequest(
        ids,
        target,
        question.exact(),
        skipUnknown || !planFiles.isEmpty(),
        breakdown || output.form() == Form.CSV,
        question.pricing(saved),
        when,
        compare);
  }
}
