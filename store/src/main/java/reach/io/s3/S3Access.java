package reach.io.s3;

import static reach.base.Checks.require;

import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/// How to reach S3 and sign requests to it.
///
/// @param endpoint empty for Amazon's own in the region
/// @param sessionToken empty unless the keys are temporary
public record S3Access(
    String endpoint,
    String region,
    String accessKeyId,
    String secretAccessKey,
    String sessionToken) {
  public static final String DEFAULT_REGION = "us-east-1";

  public S3Access {
    require(
        endpoint.isEmpty() || endpoint.matches("https?://[\\w.:\\[\\]-]+(/[\\w./-]*)?"),
        "an S3 endpoint looks like https://s3.example.com:9000, not " + endpoint);
    require(region.matches("[\\w-]+"), "an S3 region looks like us-east-1, not " + region);
    require(
        !accessKeyId.isBlank() && !secretAccessKey.isBlank(),
        "S3 needs an access key's ID and its secret");
    // The HTTP library would refuse it too, but with the token in its message.
    require(sessionToken.strip().lines().count() <= 1, "the S3 session token has a line break");
  }

  /// From the variables that Amazon's own tools read.
  public static S3Access of(Map<String, String> environment) {
    String keyId = firstSet(environment, "AWS_ACCESS_KEY_ID").orElse("");
    String secret = firstSet(environment, "AWS_SECRET_ACCESS_KEY").orElse("");
    require(
        !keyId.isEmpty() && !secret.isEmpty(),
        "to use S3, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    return new S3Access(
        firstSet(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL").orElse(""),
        firstSet(environment, "AWS_REGION", "AWS_DEFAULT_REGION").orElse(DEFAULT_REGION),
        keyId,
        secret,
        firstSet(environment, "AWS_SESSION_TOKEN").orElse(""));
  }

  private static Optional<String> firstSet(Map<String, String> environment, String... variables) {
    return Stream.of(variables)
        .map(variable -> environment.getOrDefault(variable, ""))
        .filter(value -> !value.isEmpty())
        .findFirst();
  }

  /// Leaves out the secrets.
  @Override
  public String toString() {
    return "S3Access[%s, %s]".formatted(endpoint, region);
  }
}
