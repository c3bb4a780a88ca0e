package reach.bench.drive;

import java.net.URI;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// How much the gateways' counters grew between two readings, summed over the gateways.
public final class MetricGrowth {
  private static final Pattern SAMPLE =
      Pattern.compile("^(reach_(?:query|ingest)_\\S+) ([0-9.E-]+)$", Pattern.MULTILINE);
  private static final Pattern WAIT_CLASS =
      Pattern.compile("reach_query_answers_total\\{wait=\"(.*)\"}");

  private final Map<String, Double> growth = new HashMap<>();

  /// Each reading has the text of `/metrics` by gateway. One that missed either is left out.
  public MetricGrowth(Map<URI, String> before, Map<URI, String> after) {
    before.forEach(
        (gateway, text) -> {
          Map<String, Double> old = parse(text);
          parse(after.getOrDefault(gateway, ""))
              .forEach(
                  (series, now) -> {
                    double then = old.getOrDefault(series, 0.0);
                    // A counter that fell began again at a restart.
                    growth.merge(series, now < then ? now : now - then, Double::sum);
                  });
        });
  }

  private static Map<String, Double> parse(String text) {
    Map<String, Double> values = new HashMap<>();
    SAMPLE
        .matcher(text)
        .results()
        .forEach(sample -> values.put(sample.group(1), Double.parseDouble(sample.group(2))));
    return values;
  }

  private double of(String series) {
    return growth.getOrDefault(series, 0.0);
  }

  /// The rows that were acknowledged to every producer, the benchmark or not.
  public double ingestedPairs() {
    return of("reach_ingest_pairs_total");
  }

  /// The mean query's time in a stage. Each query passes through the queue once.
  public double meanSeconds(String stage) {
    return of("reach_query_stage_seconds_sum{stage=\"%s\"}".formatted(stage))
        / of("reach_query_stage_seconds_count{stage=\"queue\"}");
  }

  /// The same for the slowest `share` of queries. NaN from a release that does not count them.
  public double slowestSeconds(String stage, double share) {
    List<String> waits =
        growth.keySet().stream()
            .map(WAIT_CLASS::matcher)
            .filter(Matcher::matches)
            .map(series -> series.group(1))
            .sorted(Comparator.<String>comparingDouble(Double::parseDouble).reversed())
            .toList();
    double wanted = share * waits.stream().mapToDouble(this::answers).sum();
    double left = wanted;
    double seconds = 0;
    for (String wait : waits) {
      double taken = Math.min(left, answers(wait));
      if (taken > 0) {
        seconds +=
            taken
                / answers(wait)
                * of(
                    "reach_query_answers_seconds_total{stage=\"%s\",wait=\"%s\"}"
                        .formatted(stage, wait));
        left -= taken;
      }
    }
    return seconds / wanted;
  }

  private double answers(String wait) {
    return of("reach_query_answers_total{wait=\"%s\"}".formatted(wait));
  }
}
