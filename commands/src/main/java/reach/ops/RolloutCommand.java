package reach.ops;

import static reach.base.Checks.require;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.api.PinPeriod;
import reach.cli.Columns;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;
import tools.jackson.databind.JsonNode;

/// `reach rollout`.
@Command(
    name = "rollout",
    description = {
      "Changes the sketch settings or the pin period of a live cluster, and shows those in force.",
      "Settings that are left out stay as they are. Pinned snapshots keep their own."
    })
public final class RolloutCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--seed", paramLabel = "N", description = "Selects the sampled households.")
  private @Nullable Long seed;

  @Option(
      names = "--covered-households",
      paramLabel = "N",
      description = "The sampled households that the picks should cover; sets the threshold.")
  private @Nullable Long coveredHouseholds;

  @Option(
      names = "--degree-cap",
      paramLabel = "N",
      description = "A household in up to this many segments is never left out of a sketch.")
  private @Nullable Long degreeCap;

  @Option(
      names = "--sketch-pairs",
      paramLabel = "N",
      description = "The pairs that a first sketch aims for.")
  private @Nullable Long sketchPairs;

  @Option(
      names = "--pin-seconds",
      paramLabel = "S",
      description =
          "How long a snapshot can be pinned or reverted to, from 60 to 604800. Purges wait as long.")
  private @Nullable Integer pinSeconds;

  @Override
  public void run() {
    require(
        pinSeconds == null
            || (pinSeconds >= PinPeriod.MIN_SECONDS && pinSeconds <= PinPeriod.MAX_SECONDS),
        "--pin-seconds must be from 60 to 604,800");
    Map<String, @Nullable Long> changes = new LinkedHashMap<>();
    changes.put("seed", seed);
    changes.put("covered_households", coveredHouseholds);
    changes.put("degree_cap", degreeCap);
    changes.put("sketch_pairs", sketchPairs);
    changes.values().removeIf(value -> value == null);
    PrintWriter out = spec.commandLine().getOut();
    try (ReachClient client = connection.open()) {
      if (!changes.isEmpty()) {
        client.post("/v1/sketch-specs", changes, JsonNode.class);
      }
      if (pinSeconds != null) {
        client.setPinSeconds(pinSeconds);
      }
      List<List<String>> rows =
          client
              .get("/v1/sketch-specs/current", JsonNode.class)
              .propertyStream()
              .map(setting -> List.of(setting.getKey(), setting.getValue().toString()))
              .collect(Collectors.toCollection(ArrayList::new));
      rows.add(List.of("pin_seconds", Integer.toString(client.pinPeriod().pinSeconds())));
      Columns.ofText(rows).forEach(out::println);
    }
  }
}
