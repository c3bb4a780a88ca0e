package reach.ops;

import static reach.base.Checks.require;

import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import reach.archive.Location;
import reach.client.ReachClient;
import reach.io.s3.S3Access;
import reach.ops.blueprint.Blueprint;
import tools.jackson.databind.JsonNode;

/// The request for a backup or a restore, which is repeated until the work is done.
final class BackupOrder {
  static final String PLACE =
      "A folder that the nodes share, or s3://bucket/prefix. S3 is reached with this command's"
          + " AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_SESSION_TOKEN, AWS_REGION and"
          + " AWS_ENDPOINT_URL.";

  static final String PLAIN_OPTION = "--send-keys-unencrypted";
  static final String PLAIN = "Send S3 keys even to another machine's gateway over plain HTTP.";

  private static final String S3 = "s3://";
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(15);

  /// How long the gateways may be out of reach once the work has begun.
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private BackupOrder() {}

  /// A new request's body.
  static Map<String, Object> of(String place, Map<String, String> environment) {
    Map<String, Object> body = new HashMap<>(Map.of("id", UUID.randomUUID().toString()));
    body.put("place", absolute(place));
    if (place.startsWith(S3)) {
      body.put("s3", S3Access.of(environment));
    }
    return body;
  }

  /// The body that gives a place up, which needs no keys.
  static Map<String, Object> forgetting(String place) {
    return Map.of("id", UUID.randomUUID().toString(), "place", absolute(place), "forget", true);
  }

  /// Refuses to send S3 keys where others on the network could read them.
  static void requirePrivate(String place, List<URI> gateways) {
    for (URI gateway : gateways) {
      require(
          !place.startsWith(S3)
              || "https".equalsIgnoreCase(gateway.getScheme())
              || Blueprint.isLoopback(String.valueOf(gateway.getHost()).replaceAll("[\\[\\]]", "")),
          "the S3 keys would travel unencrypted to %s. Use HTTPS, or add %s."
              .formatted(gateway, PLAIN_OPTION));
    }
  }

  /// The same place, for this machine to use.
  static Location locationOf(String place, Map<String, String> environment) {
    return new Location(absolute(place), place.startsWith(S3) ? S3Access.of(environment) : null);
  }

  private static String absolute(String place) {
    if (place.startsWith(S3)) {
      return place;
    }
    require(
        !place.isEmpty() && !place.matches("\\w+:/.*"),
        "a place is a folder or s3://bucket/prefix, not '%s'".formatted(place));
    return Path.of(place).toAbsolutePath().toString();
  }

  /// Returns the final answer, and prints each new stage on the way.
  static JsonNode await(
      ReachClient client, String path, Map<String, Object> body, PrintWriter log) {
    JsonNode answer = client.poll(path, body, JsonNode.class, FIRST_TIMEOUT);
    String shown = "";
    while (answer.has("progress")) {
      String progress = answer.get("progress").asString();
      if (!progress.equals(shown)) {
        log.println(progress + "...");
        shown = progress;
      }
      answer = client.poll(path, body, JsonNode.class, PATIENCE);
    }
    return answer;
  }
}
