package reach.study;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static reach.study.Measure.MEDIAN_QUALITY;
import static reach.study.Measure.PAIRS;
import static reach.study.Measure.WORST_ERROR;
import static reach.study.Measure.WORST_QUALITY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reach.bench.workload.Workload;
import reach.generate.market.Shape;

/// Every trial of a study, as plots, tables and rows.
record Findings(List<Finding> trials) {
  void write(Path dir) throws IOException {
    Files.createDirectories(dir);
    Files.write(
        dir.resolve("trials.csv"),
        Stream.concat(Stream.of(Finding.CSV_HEADER), trials.stream().map(Finding::csv)).toList());
    Files.writeString(dir.resolve("tables.md"), tables());
    Files.writeString(
        dir.resolve("threshold.svg"),
        plot(
            "The threshold, with and without the checks",
            "sampled households that the picks should cover",
            List.of(Sweep.THRESHOLD, Sweep.PLAIN_THRESHOLD),
            List.of(WORST_QUALITY, WORST_ERROR, PAIRS)));
    Files.writeString(
        dir.resolve("cap.svg"),
        plot(
            "The cap, and which segments it keeps",
            "segments kept for each household",
            List.of(Sweep.CAP_BY_SIZE, Sweep.CAP_BY_HASH),
            List.of(WORST_QUALITY, WORST_ERROR, PAIRS)));
    Files.writeString(
        dir.resolve("k.svg"),
        plot(
            "The size of the plan",
            "k",
            List.of(Sweep.PICKS),
            List.of(WORST_QUALITY, MEDIAN_QUALITY, WORST_ERROR)));
  }

  private String plot(String title, String xLabel, List<Sweep> sweeps, List<Measure> measures) {
    List<Plot.Panel> panels = new ArrayList<>();
    for (Measure measure : measures) {
      List<Plot.Line> lines = new ArrayList<>();
      for (Sweep sweep : sweeps) {
        for (Shape shape : shapes()) {
          var points =
              select(sweep, shape).stream()
                  .collect(
                      groupingBy(
                          Finding::x, TreeMap::new, collectingAndThen(toList(), measure::of)));
          String name = sweep.method + ", " + label(shape);
          lines.add(
              new Plot.Line(name, sweeps.indexOf(sweep), shapes().indexOf(shape) > 0, points));
        }
      }
      panels.add(new Plot.Panel(measure.title, lines));
    }
    return Plot.of(title, xLabel, panels);
  }

  String tables() {
    StringBuilder text = new StringBuilder("# Tables of the accuracy study\n");
    for (Shape shape : shapes()) {
      Predicate<Finding> usualK = trial -> trial.x() == Workload.DEFAULT_K;
      for (Sweep sweep : List.of(Sweep.PICKS, Sweep.LARGEST)) {
        List<Finding> rows = select(sweep, shape).stream().filter(usualK).toList();
        text.append(table(sweep, shape, "class", rows, Finding::kind));
      }
      for (Sweep sweep : Sweep.values()) {
        text.append(table(sweep, shape, sweep.setting, select(sweep, shape), Finding::x));
      }
    }
    return text.toString();
  }

  private static String table(
      Sweep sweep, Shape shape, String heading, List<Finding> rows, Function<Finding, ?> key) {
    List<Measure> measures =
        List.of(Measure.values()).subList(0, sweep == Sweep.LARGEST ? 2 : sweep.isPlain() ? 5 : 7);
    StringBuilder text =
        new StringBuilder(
            "\n## By %s: %s, %s data\n\n".formatted(heading, sweep.method, label(shape)));
    text.append(row(heading + " | Trials", measures.stream().map(measure -> measure.title)));
    text.append(row("--- | ---", measures.stream().map(_ -> "---")));
    rows.stream()
        .collect(groupingBy(key, LinkedHashMap::new, toList()))
        .forEach(
            (name, group) ->
                text.append(
                    row(name + " | " + group.size(), measures.stream().map(m -> cell(m, group)))));
    return text.toString();
  }

  private static String cell(Measure measure, List<Finding> group) {
    return String.format(Locale.ROOT, measure == PAIRS ? "%,.0f" : "%.2f", measure.of(group));
  }

  private static String row(String start, Stream<String> cells) {
    return cells.collect(joining(" | ", "| " + start + " | ", " |\n"));
  }

  private List<Finding> select(Sweep sweep, Shape shape) {
    return trials.stream().filter(t -> t.sweep() == sweep && t.shape() == shape).toList();
  }

  private List<Shape> shapes() {
    return trials.stream().map(Finding::shape).distinct().toList();
  }

  private static String label(Shape shape) {
    return shape.name().toLowerCase(Locale.ROOT);
  }
}
