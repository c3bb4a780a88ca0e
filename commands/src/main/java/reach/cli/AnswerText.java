package reach.cli;

import static java.util.stream.Collectors.joining;
import static reach.base.Words.grouped;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import reach.api.PlanAnswer;
import reach.api.ReachAnswer;
import reach.api.SegmentList;

/// Answers as lines of text, for people and for spreadsheets.
public final class AnswerText {
  private static final int UNMATCHED_SHOWN = 10;

  /// How far an estimate of the largest segments' reach may be off. The answer gives no bounds for
  /// it.
  private static final double COMPARISON_ERROR = 0.02;

  private AnswerText() {}

  /// What is unmatched, a row for each pick, and then the totals, where they are still on the
  /// screen. The ID is last, so that its width moves no column.
  public static List<String> table(PlanAnswer plan, int k) {
    List<String> lines = new ArrayList<>();
    unmatched(plan).ifPresent(warning -> lines.addAll(List.of(warning, "")));
    int linesBefore = lines.size();
    if (!plan.segments().isEmpty()) {
      long largest = plan.segments().stream().mapToLong(PlanAnswer.Pick::size).max().orElse(0);
      String mark = plan.exact() ? "" : "~";
      int width =
          IntStream.of(
                  "reach".length(),
                  grouped(largest).length(),
                  (mark + grouped(plan.reach())).length())
              .max()
              .orElseThrow();
      int rankWidth = String.valueOf(plan.segments().size()).length();
      String row = "%" + rankWidth + "s" + ("  %" + width + "s").repeat(3) + "  %s";
      List<SegmentList.Entry> picks = plan.segments().stream().map(AnswerText::entryOf).toList();
      List<String> described =
          plan.cost() == null
              ? DetailText.lines(picks)
              : DetailText.after(CostText.column(plan, mark), picks);
      lines.add(row.formatted("#", "size", "gain", "reach", described.getFirst()));
      long reach = 0;
      for (PlanAnswer.Pick pick : plan.segments()) {
        reach += pick.gain();
        lines.add(
            row.formatted(
                lines.size() - linesBefore,
                grouped(pick.size()),
                mark + grouped(pick.gain()),
                mark + grouped(reach),
                described.get(lines.size() - linesBefore)));
      }
      lines.add("");
      if (!plan.exact()) {
        lines.add("~ marks an estimate. A small gain can be far off, and --exact counts it.");
      }
    }
    lines.addAll(summary(plan, k));
    return lines;
  }

  private static SegmentList.Entry entryOf(PlanAnswer.Pick pick) {
    return new SegmentList.Entry(
        pick.id(),
        pick.size(),
        pick.name(),
        pick.cpm(),
        pick.inSeed(),
        pick.index(),
        pick.indexLow(),
        pick.indexHigh());
  }

  static Optional<String> unmatched(PlanAnswer plan) {
    return Optional.of(plan.unmatched())
        .filter(texts -> !texts.isEmpty())
        .map(AnswerText::someOf)
        .map(
            "Unmatched: no segment matches %s. Check the spelling, capitals and spaces."
                ::formatted);
  }

  /// The first few texts. Each is in quotes, so that a stray blank shows.
  static String someOf(List<String> texts) {
    String shown = texts.stream().limit(UNMATCHED_SHOWN).collect(joining("\", \"", "\"", "\""));
    int more = texts.size() - UNMATCHED_SHOWN;
    return shown + (more > 0 ? " or " + grouped(more) + " more, which --json lists" : "");
  }

  static List<String> csv(PlanAnswer plan) {
    boolean described =
        plan.segments().stream().anyMatch(pick -> pick.name() != null || pick.cpm() != null);
    List<String> lines =
        new ArrayList<>(
            List.of(
                "rank,segment,size,gain,reach,snapshot,estimated"
                    + (described ? ",name,cpm" : "")
                    + (plan.cost() == null ? "" : ",cost")
                    + (plan.seeds() == null ? "" : SeedText.CSV_HEADINGS)));
    long reach = 0;
    for (PlanAnswer.Pick pick : plan.segments()) {
      reach += pick.gain();
      lines.add(
          "%s,%s,%s,%s,%s,%s,%s%s%s%s"
              .formatted(
                  lines.size(),
                  cell(pick.id()),
                  pick.size(),
                  pick.gain(),
                  reach,
                  plan.snapshot(),
                  !plan.exact(),
                  described ? DetailText.cells(pick.name(), pick.cpm()) : "",
                  pick.cost() == null ? "" : "," + pick.cost().toPlainString(),
                  SeedText.cells(entryOf(pick))));
    }
    return lines;
  }

  /// What is shown of a plan, unless it has no pick to judge.
  static Optional<String> quality(PlanAnswer plan) {
    if (plan.segments().isEmpty()) {
      return Optional.empty();
    }
    boolean hasBudget = CostText.hasBudget(plan);
    return Optional.of(
        String.format(
            Locale.ROOT,
            "Quality: at least %.1f%% of the best possible reach%s. 95%% of %s is %s%s.",
            100 * plan.qualityFloor(),
            hasBudget ? " within the budget" : "",
            hasBudget ? "the reach of taking the best buy at each step" : "exact greedy's",
            plan.proved() ? "proved" : "tested",
            plan.proved() || hasBudget ? "" : ". Add --prove for a proof"));
  }

  static String reach(ReachAnswer answer) {
    String bounds =
        answer.exact()
            ? "exact"
            : "%s to %s, with 99.9%% confidence"
                .formatted(grouped(answer.reachLow()), grouped(answer.reachHigh()));
    return "Reach: %s (%s) on snapshot %s"
        .formatted(count(answer.reach(), "household"), bounds, answer.snapshot());
  }

  static String shareOfTarget(long reach, long target, boolean exact) {
    return String.format(
        Locale.ROOT,
        "That is %.1f%% of the target's %s.",
        100.0 * reach / target,
        (exact ? "" : "estimated ") + grouped(target));
  }

  static String totalReach(long reach, long total, boolean exact) {
    return String.format(
        Locale.ROOT,
        "In all, these segments hold %s%s, and %.1f%% of those are in the target.",
        exact ? "" : "about ",
        count(total, "household"),
        100.0 * reach / Math.max(1, total));
  }

  static String count(long count, String noun) {
    return grouped(count) + " " + noun + (count == 1 ? "" : "s");
  }

  private static List<String> summary(PlanAnswer plan, int k) {
    List<String> lines = new ArrayList<>();
    int picked = plan.segments().size();
    if (plan.snapshot() == 0) {
      lines.add("Snapshot 0 holds no pairs. Add some with `reach load`.");
    } else if (picked == 0 && plan.seeds() != null && plan.poolExhausted()) {
      lines.add(
          "No candidate that can be picked is like the seed. Lower --min-index or --min-overlap.");
    } else if (picked == 0) {
      lines.add(
          plan.unpriced() == null
              ? "No candidate reaches a household in the target. Check the prefixes and the target."
              : "No candidate that can be bought reaches the target. Check the prices and the budget.");
    } else if (picked < k) {
      lines.add(
          "Picked %s, not %s: %s."
              .formatted(
                  count(picked, "segment"),
                  grouped(k),
                  plan.poolExhausted()
                      ? "there are no more candidates"
                      : CostText.hasBudget(plan)
                          ? "more would add little within the budget"
                          : "more would add under 0.5%"));
    }
    lines.add(
        reach(
            new ReachAnswer(
                plan.snapshot(), plan.reach(), plan.reachLow(), plan.reachHigh(), plan.exact())));
    lines.addAll(CostText.summary(plan));
    PlanAnswer.Comparison comparison = plan.comparison();
    if (comparison != null && comparison.targetHouseholds() > 0) {
      lines.add(
          "%s Buying the %s would reach %s%s."
              .formatted(
                  shareOfTarget(plan.reach(), comparison.targetHouseholds(), plan.exact()),
                  CostText.hasBudget(plan)
                      ? "largest until the money runs out"
                      : grouped(k) + " largest",
                  comparison.largestReach() == 0
                      ? "no one"
                      : (plan.exact() ? "" : "about ") + grouped(comparison.largestReach()),
                  isTooClose(plan, comparison.largestReach())
                      ? ", which is too close to tell from the plan"
                      : ""));
    }
    if (comparison != null && comparison.totalReach() != null && picked > 0) {
      lines.add(
          totalReach(
              plan.reach(),
              comparison.totalReach(),
              Boolean.TRUE.equals(comparison.totalReachExact())));
    }
    if (plan.seeds() != null) {
      plan.seeds().stream().map(SeedText::summary).forEach(lines::add);
    }
    quality(plan).ifPresent(lines::add);
    if (plan.cluster() != null && picked > 0) {
      lines.add(
          "To repeat this plan, add --snapshot %s --cluster %s"
              .formatted(plan.snapshot(), plan.cluster()));
    }
    return lines;
  }

  private static boolean isTooClose(PlanAnswer plan, long largestReach) {
    return !plan.exact()
        && plan.reachLow() <= largestReach / (1 - COMPARISON_ERROR)
        && largestReach / (1 + COMPARISON_ERROR) <= plan.reachHigh();
  }

  /// A spreadsheet runs `=1+1` and turns `007` into 7. After an apostrophe, both stay text.
  static String cell(String id) {
    String text = Character.isLetter(id.codePointAt(0)) ? id : "'" + id;
    return '"' + Terminal.printable(text).replace("\"", "\"\"") + '"';
  }
}
