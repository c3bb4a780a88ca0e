package reach.cluster;

import static reach.base.Checks.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import reach.base.Refusal;

/// The operator's token that a cluster is made with, and the metrics token that follows from it.
/// Every node has both, so they need no catalog.
public final class FoundingToken {
  /// Monitors keep the metrics token across upgrades, so this must never change.
  private static final String METRICS_LABEL = "reach metrics token";

  private final Path folder;
  private final String secret;
  private final String metricsToken;

  private FoundingToken(Path folder, String secret) {
    this.folder = folder;
    this.secret = secret;
    metricsToken = Secrets.derive(secret, METRICS_LABEL);
  }

  /// @param folder a cluster's folder, or a node's secrets
  public static FoundingToken read(Path folder) throws IOException {
    Path file = folder.resolve("token");
    String token = Files.readString(file).strip();
    require(!token.isEmpty(), file + " is empty");
    return new FoundingToken(folder, token);
  }

  /// The secret that may only read metrics. The founding token cannot be worked out from it.
  public String metricsToken() {
    return metricsToken;
  }

  public boolean is(String offered) {
    return Secrets.match(offered, secret);
  }

  /// Whether the file holds this token now, so that it will be the founding one after a restart.
  public boolean isNext(String offered) {
    try {
      return read(folder).is(offered);
    } catch (IOException | Refusal _) {
      return false;
    }
  }

  public boolean isMetricsToken(String offered) {
    return Secrets.match(offered, metricsToken);
  }
}
