package reach.archive;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import reach.io.s3.S3Access;
import reach.io.s3.S3Clients;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkPlugin;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/// The keys under a prefix of an S3 bucket.
final class S3Place implements Place {

  private static final SdkPlugin NO_RETRIES =
      client ->
          client.overrideConfiguration(
              settings -> settings.retryStrategy(AwsRetryStrategy.doNotRetry()));

  private interface Request<T> {
    T send() throws IOException;
  }

  private final S3Client client;
  private final String bucket;
  private final String prefix;

  /// @param prefix empty, or ending in `/`
  S3Place(String bucket, String prefix, S3Access access) {
    this.bucket = bucket;
    this.prefix = prefix;
    client = S3Clients.open(access);
  }

  /// Where requests go.
  URI endpoint() {
    return client.serviceClientConfiguration().endpointOverride().orElseThrow();
  }

  /// A server may give an object's length and checksum although it has lost the bytes.
  @Override
  public boolean holds(String name, byte[] content) throws IOException {
    return get(name, content.length + 1).filter(found -> Arrays.equals(found, content)).isPresent();
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    put(name, content, _ -> {});
  }

  @Override
  public void putOnce(String name, byte[] content) throws IOException {
    put(name, content, request -> request.addPlugin(NO_RETRIES));
  }

  private void put(
      String name, byte[] content, Consumer<AwsRequestOverrideConfiguration.Builder> settings)
      throws IOException {
    String md5 = Base64.getEncoder().encodeToString(Md5Utils.computeMD5Hash(content));
    var body =
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
    var _ =
        send(
            () ->
                client.putObject(
                    put ->
                        put.bucket(bucket)
                            .key(prefix + name)
                            .contentMD5(md5)
                            .overrideConfiguration(settings),
                    body));
  }

  @Override
  public Optional<byte[]> get(String name, int limit) throws IOException {
    return find(
        () ->
            client
                .getObjectAsBytes(get -> get.bucket(bucket).key(prefix + name))
                .asByteArrayUnsafe());
  }

  @Override
  public List<String> list(String folder) throws IOException {
    String start = prefix + folder + "/";
    var pages =
        client.listObjectsV2Paginator(list -> list.bucket(bucket).prefix(start).delimiter("/"));
    return send(
        () ->
            pages.stream()
                .flatMap(
                    page ->
                        Stream.concat(
                            page.contents().stream().map(S3Object::key),
                            page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                .map(key -> key.substring(start.length()).replace("/", ""))
                .toList());
  }

  @Override
  public void delete(String name) throws IOException {
    var _ = send(() -> client.deleteObject(delete -> delete.bucket(bucket).key(prefix + name)));
  }

  private static <T> Optional<T> find(Request<T> request) throws IOException {
    return send(
        () -> {
          try {
            return Optional.of(request.send());
          } catch (NoSuchKeyException _) {
            return Optional.empty();
          }
        });
  }

  private static <T> T send(Request<T> request) throws IOException {
    try {
      return request.send();
    } catch (SdkException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
