package reach.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static reach.base.Words.grouped;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import reach.api.Overlap;
import reach.api.ReachAnswer;
import reach.api.SegmentList;

/// Counts and their breakdowns as lines of text.
final class CountText {
  private CountText() {}

  static List<String> table(ReachAnswer count) {
    List<String> lines = new ArrayList<>(skipped(count).stream().toList());
    String mark = count.exact() ? "" : "~";
    if (!partsOf(count).isEmpty()) {
      lines.addAll(parts(partsOf(count), mark));
      lines.add("");
      lines.addAll(depth(requireNonNull(count.depth()), mark));
      lines.add("");
      if (!count.exact()) {
        lines.add("~ marks an estimate. A small one can be far off, and --exact counts it.");
      }
    }
    lines.add(AnswerText.reach(count));
    CostText.summary(count).ifPresent(lines::add);
    long target = requireNonNullElse(count.targetHouseholds(), 0L);
    if (target > 0) {
      lines.add(AnswerText.shareOfTarget(count.reach(), target, count.exact()));
    }
    ReachAnswer.Comparison comparison = count.comparison();
    if (comparison != null) {
      lines.add(
          AnswerText.totalReach(
              count.reach(), comparison.totalReach(), comparison.totalReachExact()));
    }
    return lines;
  }

  private static List<String> parts(List<ReachAnswer.Part> parts, String mark) {
    List<List<String>> figures = new ArrayList<>();
    figures.add(List.of("#", "size", "in target", "gain", "unique"));
    for (ReachAnswer.Part part : parts) {
      figures.add(
          List.of(
              String.valueOf(figures.size()),
              grouped(part.size()),
              mark + grouped(part.inTarget()),
              mark + grouped(part.gain()),
              mark + grouped(part.unique())));
    }
    return DetailText.after(
        figures,
        parts.stream()
            .map(part -> new SegmentList.Entry(part.id(), part.size(), part.name(), part.cpm()))
            .toList());
  }

  private static List<String> depth(List<Long> depth, String mark) {
    List<List<String>> rows = new ArrayList<>();
    for (long households : depth) {
      rows.add(
          List.of(
              "In at least " + AnswerText.count(rows.size() + 1, "segment"),
              mark + grouped(households)));
    }
    return Columns.ofFigures(rows);
  }

  static List<String> csv(ReachAnswer count) {
    List<String> lines = new ArrayList<>();
    lines.add("segment,size,in_target,gain,unique,snapshot,estimated,name,cpm");
    for (ReachAnswer.Part part : partsOf(count)) {
      lines.add(
          "%s,%s,%s,%s,%s,%s,%s%s"
              .formatted(
                  AnswerText.cell(part.id()),
                  part.size(),
                  part.inTarget(),
                  part.gain(),
                  part.unique(),
                  count.snapshot(),
                  !count.exact(),
                  DetailText.cells(part.name(), part.cpm())));
    }
    return lines;
  }

  static Optional<String> skipped(ReachAnswer count) {
    return Optional.ofNullable(count.unmatched())
        .filter(ids -> !ids.isEmpty())
        .map(ids -> "Skipped: no household is in %s.".formatted(AnswerText.someOf(ids)));
  }

  static List<String> overlap(Overlap overlap, String first, String second) {
    String mark = overlap.exact() ? "" : "~";
    return Columns.ofFigures(
        List.of(
            List.of("In both plans", mark + grouped(overlap.both())),
            List.of("Only in " + first, mark + grouped(overlap.onlyFirst())),
            List.of("Only in " + second, mark + grouped(overlap.onlySecond()))));
  }

  private static List<ReachAnswer.Part> partsOf(ReachAnswer count) {
    return requireNonNullElse(count.segments(), List.of());
  }
}
