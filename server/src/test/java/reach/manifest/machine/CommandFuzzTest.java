package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import reach.base.Json;
import reach.base.Refusal;
import reach.manifest.Configs;
import reach.manifest.Outcome;
import reach.runtime.Versioned;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// A command that passes the leader's check is logged, so one that then threw would stop every
/// voter.
final class CommandFuzzTest {
  private static final Path GOLDEN = Path.of("src/test/resources/reach/manifest");
  private static final List<JsonNode> ODD_VALUES =
      Json.MAPPER
          .readTree(
              """
              [null, 0, 1, -1, 2147483647, -2147483648, 9223372036854775807, -9223372036854775808,
               1e99, "", "n1", "nobody", "CATALOG", "Read", true, [], [null], ["n1", "n1"], {}]""")
          .valueStream()
          .toList();

  @Property(seed = "1", tries = 2_000)
  void anOddCommandIsAppliedOrChangesNothing(@ForAll Random random) throws IOException {
    var machine = new ManifestMachine(Configs.of(5, 5, 4));
    for (JsonNode command : goldenCommands()) {
      if (random.nextInt(4) == 0) {
        List<Consumer<JsonNode>> fields = new ArrayList<>();
        collect(command, fields);
        JsonNode odd = ODD_VALUES.get(random.nextInt(ODD_VALUES.size()));
        fields.get(random.nextInt(fields.size())).accept(odd);
      }
      try {
        machine.check(Versioned.write(command));
      } catch (Refusal _) {
        continue; // The leader would not log it.
      }
      byte[] before = machine.save();
      Outcome outcome = Versioned.read(machine.apply(Versioned.write(command)), Outcome.class);
      if (outcome.refused() != null) {
        assertThat(machine.save()).as("after %s", command).isEqualTo(before);
      }
    }
    var restored = new ManifestMachine(Configs.of(5, 5, 4));
    restored.restore(machine.save());
    assertThat(restored.save()).isEqualTo(machine.save());
  }

  /// Lists a way to replace each value below a node.
  private static void collect(JsonNode node, List<Consumer<JsonNode>> fields) {
    if (node instanceof ObjectNode object) {
      object.propertyNames().forEach(name -> fields.add(value -> object.set(name, value)));
    } else if (node instanceof ArrayNode array && !array.isEmpty()) {
      fields.add(value -> array.set(0, value));
    }
    node.forEach(child -> collect(child, fields));
  }

  private static List<JsonNode> goldenCommands() throws IOException {
    List<JsonNode> commands = new ArrayList<>();
    for (String file :
        List.of(
            "commands-v1.jsonl",
            "requests-v2.jsonl",
            "requests-v3.jsonl",
            "history-v1.jsonl",
            "cases-v3.jsonl",
            "refresh-v4.jsonl",
            "requests-v4.jsonl")) {
      Files.readAllLines(GOLDEN.resolve(file))
          .forEach(line -> commands.add(Json.MAPPER.readTree(line)));
    }
    return commands;
  }
}
