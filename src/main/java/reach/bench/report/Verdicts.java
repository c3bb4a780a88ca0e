package reach.bench.report;

import static reach.bench.report.Table.percent;

import java.util.List;
import reach.bench.check.Audit;
import reach.bench.check.Judge;
import reach.bench.check.Verdict;

/// How good the checked answers were.
final class Verdicts {
  private final Audit audit;
  private final List<Verdict> verdicts;

  Verdicts(Audit audit) {
    this.audit = audit;
    verdicts = audit.verdicts();
  }

  Table table() {
    return new Table(
            "class", "checked", "worst quality", "median", "worst error", "median", "k largest")
        .byClass(verdicts, Verdict::kind, Verdicts::cells);
  }

  String accuracyLine() {
    Spread quality = new Spread(verdicts, Verdict::quality);
    Spread error = new Spread(verdicts, Verdict::error);
    return "checked %d of %d answers: quality worst %s, median %s; error worst %s, median %s"
        .formatted(
            verdicts.size(),
            audit.answers(),
            percent(quality.min()),
            percent(quality.median()),
            percent(error.max()),
            percent(error.median()));
  }

  String boundsLine() {
    return "truth outside the stated bounds: %d; k largest: median %s, under 95%% on %d"
        .formatted(
            verdicts.stream().filter(verdict -> !verdict.inBounds()).count(),
            percent(new Spread(verdicts, Verdict::largest).median()),
            verdicts.stream().filter(v -> v.largest() < Judge.LEAST_QUALITY).count());
  }

  private static List<String> cells(List<Verdict> verdicts) {
    Spread quality = new Spread(verdicts, Verdict::quality);
    Spread error = new Spread(verdicts, Verdict::error);
    return List.of(
        Integer.toString(verdicts.size()),
        percent(quality.min()),
        percent(quality.median()),
        percent(error.max()),
        percent(error.median()),
        percent(new Spread(verdicts, Verdict::largest).median()));
  }
}
