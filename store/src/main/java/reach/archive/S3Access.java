package reach.archive;

import static reach.base.Checks.require;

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
  }

  /// Leaves out the secrets.
  @Override
  public String toString() {
    return "S3Access[%s, %s]".formatted(endpoint, region);
  }
}
