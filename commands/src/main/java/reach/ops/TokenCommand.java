package reach.ops;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import reach.cli.Columns;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;
import reach.cluster.FoundingToken;
import reach.manifest.Token;

/// `reach token create`, `list`, `revoke` and `metrics`.
@Command(
    name = "token",
    description = "Creates, lists and revokes tokens, and prints the metrics token.")
public final class TokenCommand {
  private static final String PATH = "/v1/tokens";

  @Spec private CommandSpec spec;

  private record Named(String name, String role) {}

  private record Issued(String token) {}

  private record Listed(List<Named> tokens) {}

  @Command(description = "Creates a token and prints it. It cannot be shown again.")
  void create(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "NAME", description = "Whose it is.") String name,
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              required = true,
              description = "planner, producer or operator.")
          Token.Role role) {
    try (ReachClient client = connection.open()) {
      Named wanted = new Named(name, role.label());
      spec.commandLine().getOut().println(client.post(PATH, wanted, Issued.class).token());
    }
  }

  @Command(description = "Lists the issued tokens.")
  void list(@Mixin ConnectionOptions connection) {
    try (ReachClient client = connection.open()) {
      List<List<String>> rows = new ArrayList<>(List.of(List.of("NAME", "ROLE")));
      for (Named token : client.get(PATH, Listed.class).tokens()) {
        rows.add(List.of(token.name(), token.role()));
      }
      Columns.ofText(rows).forEach(spec.commandLine().getOut()::println);
    }
  }

  @Command(description = "Revokes a token. Every gateway refuses it within a second.")
  void revoke(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "NAME", description = "The token's name.") String name) {
    try (ReachClient client = connection.open()) {
      client.delete(PATH + "/" + ReachClient.encode(name));
      spec.commandLine().getOut().println("Revoked " + name + ".");
    }
  }

  @Command(
      description = {
        "Prints the token that may only read /metrics, and does so even while the catalog is down.",
        "It follows from the founding token, so the cluster need not run."
      })
  void metrics(
      @Option(
              names = "--dir",
              paramLabel = "D",
              required = true,
              description = "The cluster's folder, or a node's secrets folder.")
          Path dir)
      throws IOException {
    spec.commandLine().getOut().println(FoundingToken.read(dir).metricsToken());
  }
}
