package reach.archive;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import reach.faults.TestPorts;
import reach.io.s3.S3Access;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/// A MinIO server on the loopback address, with one empty bucket. `minio` must be on the `PATH`.
public final class S3Server implements AutoCloseable {
  public static final String BUCKET = "backups";

  private final S3Access access;
  private final Process process;
  private final S3Client client;

  public S3Server(Path folder) throws IOException {
    String address = "127.0.0.1:" + TestPorts.reserve();
    access = new S3Access("http://" + address, "us-east-1", "test-key", "test-secret", "");
    var builder =
        new ProcessBuilder(
                "minio", "server", "--quiet", "--address", address, "--certs-dir", "certs", "data")
            .directory(Files.createDirectories(folder).toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("minio.log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                access.accessKeyId(),
                "MINIO_ROOT_PASSWORD",
                access.secretAccessKey(),
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off"));
    client =
        S3Client.builder()
            .defaultsMode(DefaultsMode.STANDARD)
            .endpointOverride(URI.create(access.endpoint()))
            .forcePathStyle(true)
            .region(Region.of(access.region()))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(access.accessKeyId(), access.secretAccessKey())))
            .build();
    process = builder.start();
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptionsInstanceOf(SdkException.class)
          .until(() -> client.createBucket(bucket -> bucket.bucket(BUCKET)) != null);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  public long pid() {
    return process.pid();
  }

  public S3Access access() {
    return access;
  }

  /// What the commands need to use this server, and no other that the machine may know of.
  public Map<String, String> environment() {
    return Map.of(
        "AWS_ENDPOINT_URL_S3", access.endpoint(),
        "AWS_REGION", access.region(),
        "AWS_ACCESS_KEY_ID", access.accessKeyId(),
        "AWS_SECRET_ACCESS_KEY", access.secretAccessKey(),
        "AWS_SESSION_TOKEN", "");
  }

  /// For changing objects behind a backup's back.
  public S3Client client() {
    return client;
  }

  @Override
  public void close() {
    client.close();
    process.destroyForcibly().onExit().join();
  }
}
