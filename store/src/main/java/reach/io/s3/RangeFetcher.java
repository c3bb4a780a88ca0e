package reach.io.s3;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import reach.base.Deadline;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/// Fetches a range of one version of an object. If the connection breaks, it asks for the rest.
///
/// @param patience how long to keep trying without getting a byte
record RangeFetcher(S3Client client, Duration patience) {
  private static final Duration REST_AFTER_FAILURE = Duration.ofMillis(250);
  private static final int PRECONDITION_FAILED = 412;

  byte[] fetch(S3Entry object, long from, int length) throws IOException {
    var bytes = ByteBuffer.allocate(length);
    Deadline deadline = Deadline.after(patience);
    while (bytes.hasRemaining()) {
      int before = bytes.position();
      try {
        fill(bytes, object, from + before);
      } catch (IOException | SdkException failure) {
        if (bytes.position() > before) {
          deadline = Deadline.after(patience);
        } else {
          restOrGiveUp(failure, deadline);
        }
      }
    }
    return bytes.array();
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
      if (from > 0
          && !String.valueOf(body.response().contentRange()).startsWith("bytes " + range + "/")) {
        body.abort();
        throw S3Errors.because("the server does not give ranges of an object");
      }
      while (bytes.hasRemaining()) {
        int count = body.read(bytes.array(), bytes.position(), bytes.remaining());
        if (count < 0) {
          throw new IOException("the connection was closed");
        }
        bytes.position(bytes.position() + count);
      }
    }
  }

  private static void restOrGiveUp(Exception failure, Deadline deadline) throws IOException {
    switch (failure) {
      case FileSystemException explained -> throw explained;
      case S3Exception answer when answer.statusCode() == PRECONDITION_FAILED ->
          throw S3Errors.because("it was replaced after the load began");
      case S3Exception answer when answer.statusCode() < 500 && !answer.isThrottlingException() ->
          throw S3Errors.of(answer);
      default -> {
        if (deadline.passed() || Thread.currentThread().isInterrupted()) {
          throw S3Errors.of(failure);
        }
        LockSupport.parkNanos(REST_AFTER_FAILURE.toNanos());
      }
    }
  }
}
