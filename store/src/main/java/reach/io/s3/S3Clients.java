package reach.io.s3;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import reach.client.Connection;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointParams;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;

/// Makes clients of S3.
public final class S3Clients {
  private static final int ATTEMPTS = 6;
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

  private S3Clients() {}

  public static S3Client open(S3Access access) {
    return open(access, ATTEMPTS);
  }

  static S3Client open(S3Access access, int attempts) {
    S3ClientBuilder builder =
        S3Client.builder()
            .defaultsMode(DefaultsMode.STANDARD)
            .httpClientBuilder(http(access.endpoint(), System.getenv()))
            .region(Region.of(access.region()))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    access.sessionToken().isEmpty()
                        ? AwsBasicCredentials.create(access.accessKeyId(), access.secretAccessKey())
                        : AwsSessionCredentials.create(
                            access.accessKeyId(), access.secretAccessKey(), access.sessionToken())))
            // Some servers refuse the newer checksums, and all check Content-MD5.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .overrideConfiguration(
                settings ->
                    settings
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .addExecutionInterceptor(new WholeListings())
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
                        .retryStrategy(retries -> retries.maxAttempts(attempts)));
    // Always given, or the library would take one from this machine's variables or profile.
    if (access.endpoint().isEmpty()) {
      var region = S3EndpointParams.builder().region(Region.of(access.region())).build();
      builder.endpointOverride(
          S3EndpointProvider.defaultProvider().resolveEndpoint(region).join().url());
    } else {
      builder.endpointOverride(URI.create(access.endpoint())).forcePathStyle(true);
    }
    return builder.dualstackEnabled(false).fipsEnabled(false).build();
  }

  /// Whom to trust is each machine's own setting, so it does not travel with the keys.
  public static UrlConnectionHttpClient.Builder http(
      String endpoint, Map<String, String> environment) {
    UrlConnectionHttpClient.Builder http = UrlConnectionHttpClient.builder();
    String bundle = environment.getOrDefault("AWS_CA_BUNDLE", "");
    return bundle.isEmpty() || endpoint.startsWith("http:")
        ? http
        : http.tlsTrustManagersProvider(() -> Connection.alsoTrusting(Path.of(bundle)));
  }
}
