package reach.node;

import static java.util.Map.entry;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import java.util.Map;

/// Help texts for the metrics that are looked up by name where they are used.
final class MetricHelp implements MeterFilter {
  private static final Map<String, String> HELP =
      Map.ofEntries(
          entry("reach.hedges", "Calls that were repeated on another replica, by cause"),
          entry("reach.http.refusals", "Requests that were refused, by status"),
          entry("reach.http.wait", "How long requests take, by route"),
          entry("reach.ingest.append", "How long a parsed batch waits until it is acknowledged"),
          entry("reach.ingest.commit", "How long the catalog takes to commit a block"),
          entry("reach.ingest.committed.bytes", "Blocks that this gateway has committed"),
          entry("reach.ingest.held.bytes", "Batches that wait for the log"),
          entry("reach.ingest.pairs", "Pairs that this gateway has acknowledged"),
          entry("reach.ingest.sync", "How long the log nodes take to sync a block"),
          entry("reach.log.bytes", "Blocks that this log node keeps"),
          entry("reach.names", "Segment names that this gateway knows"),
          entry("reach.names.bytes", "Memory that the segment names take"),
          entry("reach.query.answers", "Queries that were answered, by their wait"),
          entry(
              "reach.query.answers.seconds",
              "Where answered queries spent their time, by stage and wait"),
          entry("reach.query.stage", "Where queries spend their time, by stage"),
          entry("reach.round.all", "When all calls of a round had been answered"),
          entry("reach.round.half", "When half of a round's calls had been answered"),
          entry("reach.round.most", "When nine tenths of a round's calls had been answered"),
          entry(
              "reach.round.tail.seconds",
              "How long rounds waited for their last tenth, by the last group"),
          entry(
              "reach.shard.query",
              "How long queries wait for a thread, and then take to answer, by stage"),
          entry(
              "reach.shard.snapshot.wait",
              "How long queries wait for a replica to reach their snapshot"),
          entry("reach.sizes.advances", "Advances of the segments' sizes, by their source"));

  @Override
  public Meter.Id map(Meter.Id id) {
    String help = HELP.get(id.getName());
    return help == null
        ? id
        : new Meter.Id(id.getName(), Tags.of(id.getTags()), id.getBaseUnit(), help, id.getType());
  }
}
