package reach.ops;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import reach.api.IssuedToken;
import reach.api.TokenRequest;
import reach.base.Json;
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
  @Spec private CommandSpec spec;

  @Command(description = "Creates a token and prints it. It cannot be shown again.")
  void create(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "NAME", description = "Whose it is.") String name,
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              required = true,
              description = "planner, producer, operator, eraser or backup.")
          Token.Role role,
      @Option(
              names = "--prefix",
              paramLabel = "TEXT",
              description =
                  "Let it see and change only segments whose ID starts with this. Up to 32.")
          @Nullable List<String> prefixes,
      @Option(
              names = "--expires-seconds",
              paramLabel = "S",
              description = "End it after 60 to 31,536,000 seconds.")
          @Nullable Integer expiresSeconds) {
    try (ReachClient client = connection.open()) {
      var wanted = new TokenRequest(name, role.label(), prefixes, expiresSeconds);
      spec.commandLine().getOut().println(client.createToken(wanted));
    }
  }

  @Command(description = "Lists the issued tokens.")
  void list(@Mixin ConnectionOptions connection) {
    try (ReachClient client = connection.open()) {
      List<List<String>> rows =
          new ArrayList<>(List.of(List.of("NAME", "ROLE", "EXPIRES", "PREFIXES")));
      for (IssuedToken token : client.tokens()) {
        String end = Objects.requireNonNullElse(token.expiresAt(), "never");
        rows.add(List.of(token.name(), token.role(), end, quoted(token.prefixes())));
      }
      Columns.ofText(rows).forEach(spec.commandLine().getOut()::println);
    }
  }

  /// As in JSON, so that blanks and control characters show.
  static String quoted(@Nullable List<String> prefixes) {
    return prefixes == null
        ? "all"
        : prefixes.stream().map(Json.MAPPER::writeValueAsString).collect(Collectors.joining(" "));
  }

  @Command(description = "Revokes a token. Every gateway refuses it within a second.")
  void revoke(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "NAME", description = "The token's name.") String name) {
    try (ReachClient client = connection.open()) {
      client.revokeToken(name);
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
