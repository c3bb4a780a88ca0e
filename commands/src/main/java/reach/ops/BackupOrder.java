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
import java.util.stream.Stream;
import reach.archive.Location;
import reach.archive.S3Access;
import reach.client.ReachClient;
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
      body.put("s3", s3(environment));
    }
    return body;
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
    if (!place.startsWith(S3)) {
      return new Location(absolute(place), null);
    }
    Map<String, String> s3 = s3(environment);
    return new Location(
        place,
        new S3Access(
            s3.getOrDefault("endpoint", ""),
            s3.getOrDefault("region", S3Access.DEFAULT_REGION),
            s3.getOrDefault("access_key_id", ""),
            s3.getOrDefault("secret_access_key", ""),
            s3.getOrDefault("session_token", "")));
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

  private static Map<String, String> s3(Map<String, String> environment) {
    Map<String, String> s3 = new HashMap<>();
    Map.of(
            "endpoint", Stream.of("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"),
            "region", Stream.of("AWS_REGION", "AWS_DEFAULT_REGION"),
            "access_key_id", Stream.of("AWS_ACCESS_KEY_ID"),
            "secret_access_key", Stream.of("AWS_SECRET_ACCESS_KEY"),
            "session_token", Stream.of("AWS_SESSION_TOKEN"))
        .forEach(
            (field, variables) ->
                variables
                    .map(variable -> environment.getOrDefault(variable, ""))
                    .filter(value -> !value.isEmpty())
                    .findFirst()
                    .ifPresent(value -> s3.put(field, value)));
    require(
        s3.containsKey("access_key_id") && s3.containsKey("secret_access_key"),
        "to use S3, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    return s3;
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
