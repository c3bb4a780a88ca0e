package reach.io.s3;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/// Fetches a range of one version of an object. If the connection breaks, it asks for the rest.
///
/// Headers that are cut look whole, so they are believed only once a byte has followed them.
record RangeFetcher(S3Client client, Patience patience) {
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  /// The present version of an object, if there is one. It asks for the first byte, since nothing
  /// shows whether the reply to a `HEAD` is whole.
  Optional<S3Entry> find(String bucket, String key) throws IOException {
    return patience.ask(() -> findOnce(bucket, key));
  }

  private Optional<S3Entry> findOnce(String bucket, String key) throws IOException {
    var empty = Optional.of(new S3Entry(bucket, key, 0, ""));
    try (var body = client.getObject(get -> get.bucket(bucket).key(key).range("bytes=0-0"))) {
      GetObjectResponse head = body.response();
      if (body.read() < 0) {
        if (Long.valueOf(0).equals(head.contentLength())) {
          return empty;
        }
        throw closed();
      }
      String range = head.contentRange();
      long size =
          range == null
              ? head.contentLength()
              : Long.parseLong(range.substring(range.indexOf('/') + 1));
      return Optional.of(new S3Entry(bucket, key, size, requireNonNullElse(head.eTag(), "")));
    } catch (S3Exception answer) {
      if (!Patience.isFinal(answer)) {
        throw answer;
      }
      return switch (answer.statusCode()) {
        case RANGE_NOT_SATISFIABLE -> empty;
        // Keys that may not list a bucket get 403 for an object that is missing. The listing that
        // follows then says what is wrong.
        case HttpStatusCode.NOT_FOUND, HttpStatusCode.FORBIDDEN -> Optional.empty();
        default -> throw answer;
      };
    }
  }

  byte[] fetch(S3Entry object, long from, int length) throws IOException {
    var bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      var _ = patience.ask(() -> fetchMore(bytes, object, from));
    }
    return bytes.array();
  }

  /// Fails only if it gets no further.
  private ByteBuffer fetchMore(ByteBuffer bytes, S3Entry object, long from) throws IOException {
    int before = bytes.position();
    try {
      fill(bytes, object, from + before);
    } catch (IOException | RuntimeException failure) {
      if (failure instanceof S3Exception answer && answer.statusCode() == PRECONDITION_FAILED) {
        throw S3Errors.because("it was replaced after the load began");
      }
      if (bytes.position() == before) {
        throw failure;
      }
    }
    return bytes;
  }

  @SuppressWarnings("ByteBufferBackingArray") // It wraps a whole array.
  private void fill(ByteBuffer bytes, S3Entry object, long from) throws IOException {
    String range = from + "-" + (from + bytes.remaining() - 1);
    try (var body =
        client.getObject(
            get ->
                get.bucket(object.bucket())
                    .key(object.key())
                    .range("bytes=" + range)
                    .ifMatch(object.etag()))) {
      int first = body.read();
      if (first < 0) {
        throw closed();
      }
      if (from > 0
          && !String.valueOf(body.response().contentRange()).startsWith("bytes " + range + "/")) {
        body.abort();
        throw S3Errors.because("the server does not give ranges of an object");
      }
      bytes.put((byte) first);
      while (bytes.hasRemaining()) {
        int count = body.read(bytes.array(), bytes.position(), bytes.remaining());
        if (count < 0) {
          throw closed();
        }
        bytes.position(bytes.position() + count);
      }
    }
  }

  private static IOException closed() {
    return new IOException("the connection was closed");
  }
}
